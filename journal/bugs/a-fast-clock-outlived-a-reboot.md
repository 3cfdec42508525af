# A fast clock that no node had seen outlived a reboot

**Who found it.** A reading of the spool's recovery. It had a test that was expected to fail.

**How it showed.** A gateway whose clock was 30 s fast spooled frames without ever reaching a node, and its machine rebooted. One frame had come 200 ms early. The next run saved it.

**Cause.** Arrivals are kept by the monotonic clock. After a reboot only the run's wall clock said what that meant, and by that every frame was 30 s old.

**Fix.** The sensors are a second witness (`SensorsTime`). Each has a usual offset from the monotonic clock, found by a majority vote of its records. If all are over 150 ms behind the run's clock, the quickest sensor's offset is used.
A sensor that is not steady counts with its earliest record, so a jittery path or a relay's rare report is never taken for early.
The run writes the correction so far in each label, and a later run goes by a file's last label. Records that waited for their sensors are all read at the start, so there the later run takes the vote itself.

**Considered.** Reading the whole spool twice at the start, which may be 8 GB. Judging each frame by those before it, which makes every frame early after one stale first frame.

**Cost.** One more field in a label. A hash look-up for each record that is spooled before the clock is confirmed.
If a gateway's every device is over 150 ms away, a frame that is over `max_skew` ahead of its usual time is `future` after such a reboot, though a confirmed clock would have let it pass.

**What is left.** A device that is early for most of such a run, beside a fast clock, looks like the quickest sound device. Frames that awaited a configuration take no part in the vote. So all such frames are [in doubt](../a-time-needs-an-independent-clock.md).

**Tests.** `SpoolOfAnUnconfirmedRun.HasNoEarlyFrameSavedAfterARebootIfItsClockWasFast`, and the two after it.
