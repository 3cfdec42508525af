# An early frame that came by TCP in a pause was saved

**Who found it.** An independent test of the gateway. It stood as a limit for a release, and as a test that was expected to fail.

**How it showed.** A gateway was paused for 350 ms. Its device sent one frame 200 ms before that frame's time. The frame was saved, and the true frame of that time was a `conflict`.

**Cause.** Linux merges the segments that wait in a TCP socket, and keeps the last time of arrival. By that time the frame was not early.

**Fix.** `TcpArrivals` divides a read into runs of frames that are a period apart, and gives each run one error of the clock. The last run has the last frame's, whose arrival is exact. A run that continues the last read has that read's.
Any other run is early only if the times leapt to it and came back, and if a later frame gives other values for one of its times, or its time is still too recent for the path.

**Wrong guesses.**

| Guess | Why not |
|---|---|
| No fix is possible, since a concentrator that resumes with the present and then fills a gap sends the same bytes | Only up to the early frame's time. The concentrator never sends that time again with other values, and its present is never ahead of its path. |
| Any frame that is followed by older ones is early | That rejects the concentrator's frames, and the sound frames before a clock's step back. |
| Count back a period for each frame, from the last arrival | Each frame that is sent twice makes all before it seem a period earlier. |
| A time that is a quarter of a period too recent for the path is false | An independent test of the fix made a concentrator's wait 20 ms shorter, and its sound frames were `future`. The read now waits up to 150 ms, holding the seal, for the frame that decides. |
| The times come back in the very next run | The same test left one early report out, and leapt in two steps. |
| Keep the longest rising series | A clock that stays ahead for longer than its error has false frames in that series. |

**Cost.** Each frame by TCP has its time worked out once more, and three comparisons. Frames are copied only from a leap to the end of their read.

**What is left.** A clock that leaps ahead and returns within one pause, by waiting and without repeating a time, sends the bytes of a sound device with a gap. So do false frames with the very values of the true ones, but those do no harm.

**Tests.** `test_early_frames_in_a_pause.py`, `FramesInOneRead.*`.
