# A gateway's own pause was taken for a slow path

**Who found it.** An independent test of devices saw `status` advise a lateness of 21 s, for frames whose path took 8 ms.

**Cause.** The advice is one and a half times the greatest recent delay. Frames by TCP seem to come only when they are read, so after a pause of 14 s that delay was 14 s. That this was the case then is inferred: a pause gives just such advice.

**Fix.** When the gateway has read nothing for over 250 ms, that time is taken off the delay of every frame that is timed before the pause's end. That also covers frames that a full socket kept at their sender.

**Cost.** One comparison for each record.

**Test.** `test_its_own_pause_is_not_taken_for_a_slow_path`.
