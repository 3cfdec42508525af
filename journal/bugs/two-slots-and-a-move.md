# After a move, a second writer logged what the first saved

**How it showed.** Two gateways with slots of their own heard one device, and `rebalance` moved it. From then on each frame was `saved`
in the new group and `late` in the old.

**Cause.** A gateway ignored the moves of a sensor that had a rival, whose old stream keeps its claim. So it looked keys up in the
old group alone.

**Fix.** A gateway follows the note of any sensor that it does not hold, as a standby does, and logs nothing past one that it has yet to follow.

**Tests.** `SecondWriter.DoesNotLogWhatTheFirstSavesAfterAMove`, `test_keys.py`'s two slots, and the simulator's second slot.

**Cost.** None. Ending the old claim with the note would have changed what replicas check of each batch, and was not needed.
