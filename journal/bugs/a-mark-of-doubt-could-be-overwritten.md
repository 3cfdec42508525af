# A mark of doubt could be overwritten

**How it showed.** `test_frames_that_waited_through_a_reboot_are_in_doubt` timed out once under load, with frames unmarked. 36 runs on one crowded core did not repeat that, so the code was read for every way to it. There were three.

| Way | Whose fault | Forced by |
|---|---|---|
| A registration replaced all of a sensor's tags, by those that its sender had last seen. A gateway's two threads each add marks, and so do the two of a pair. Once one had seen its mark in the catalogue it forgot it, and the other's older copy then erased it. | The product's | A unit test |
| The test took every frame with a time before the second run's exit for one of that run. The mark ends a second after that run's last frame, and the exit takes 1.2 s. A device that was 0.2 s behind gave the third run frames from between the two, which are rightly unmarked. | The test's | A device that falls 0.4 s behind |
| If the first run stopped with a frame unacknowledged, its spool showed by a confirmed clock when the boot began. That bears out the second run's times, so nothing is in doubt. | The test's | Stopping the first run in the outage |

**Fix.** The directory joins the marks of a registration with those that the sensor has, so none is ever taken away. The test picks the frames by their numbers, wants two seconds of them stored, and makes sure that the first run leaves nothing.

**Tests.** `DoubtTag.ARegistrationThatHasNotSeenAMarkKeepsIt`.

**A later search.** The spool's recovery, the waiting files and the test were read again for a fourth way, and none was found. The case with a sensor passed 80 runs in 80, eight at a time on four busy cores. It also passed 60 in 60 while its gateways and its device were stopped at random for up to 1.3 s. That does not show which way the first failure took.
