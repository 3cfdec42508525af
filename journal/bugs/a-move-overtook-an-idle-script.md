# A change of class overtook an idle script

**Who found it.** An independent test of the core.

**How it showed.** An open script's next record was `late` after its sensor had changed class.

**Cause.** An idle script has no claim, so `sensors` moved the sensor itself. The script holds the new group once it has heard of the change, but that takes up to a second.

**Fix.** While the old group has a stream with no claim, the command waits 1.5 s before it moves anything itself.

**Test.** `test_a_change_of_class_gives_an_idle_script_time_to_hear_of_it`.

**Cost.** That wait.
