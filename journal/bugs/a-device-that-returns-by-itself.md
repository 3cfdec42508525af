# A device that returns by itself has late frames

**Who found it.** An independent test of devices.

**How it showed.** A PMU that was silent for 2 s, and then sent again, had its first three frames `late`.

**Cause.** A device that is away holds no seal, and nothing shows that it is back until its first frame has come.

**Fix.** None is possible while a dead device costs no lag. Take two runs that differ only in that the device takes a frame at T in one of them. Until T plus its path's delay the gateway sees the same in both. So it either seals T before then in both, and the frame is late, or waits in both, and the dead device delays every picture. What was mended is the rest: no silence within the lateness counts, and the frames after the first hold the seal while their configuration is checked.

**Cost.** None.

**Considered.** Awaiting a dead device for its usual delay, and not its lateness. It would save most such frames, but a dead device with a slow path would delay the quick ones for good.

**Tests.** `test_a_device_that_returns_by_itself_has_no_late_frame`, which is expected to fail.
