# A script that was run again in an outage exited 6

**How it showed.** Two of three nodes were down, and a script was killed and run again. It exited 6, saying that the dead script writes its sensor, where an outage is 5.

**Who found it.** The audit, with seed 993120, and a tester traced it.

**Cause.** A writer took the lone survivor's config for the reason why its stream did not open, and gave that reason when its patience ended.

**Fix.** An obstacle counts only on a majority's word. A rival's stream is none even then, since only one that is seen to write denies a sensor.

**Test.** `test_a_script_that_is_run_again_in_an_outage_does_not_blame_its_dead_forerunner`.

**Cost.** None.
