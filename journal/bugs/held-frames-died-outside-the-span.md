# Frames that awaited a configuration died outside the span

**How it showed.** Six seconds of an unasked device's frames vanished with a kill, and the report said 0.19 s.

**Cause.** They were only in the decoder's memory, of which the spool knew nothing. Likewise, a file of waiting records was removed a
second after they had left it, whether or not the spool had them by then.

**Fix.** [The command's marker](a-kill-before-the-cluster-was-reached.md) goes no further than the oldest frame that is held, or waits on a route
and is in no file. It passes what was handed on, and a file goes, only once the spool says that all offered by then is safe.

**Test.** `test_frames_that_await_a_configuration_are_kept_or_reported_after_a_kill`.

**Cost.** None. Such frames are reported and not kept: after a break, nothing shows which configuration describes them.

## Keeping them

A span was not enough: a device that sends unasked is held for up to a minute at each start, and a kill or a stop lost all that.

**Fix.** `HeldFiles` writes held frames as they are, after 100 ms, with the last configuration that was known before them. That is also kept from run to run.
The next run holds them again. A restart is a break in the stream, so they are read only if that same configuration comes, or if the frames of a device
that sends unasked show under half a second's gap. Otherwise they are counted. They are struck off only once their records are in the spool or have verdicts.

**Tests.** `test_held_frames.py`, `Changes.*Resumed*`.

**Cost.** New files `*.held` and `configurations`, which earlier releases pass over. At a stop such frames count as `kept`, and no longer as `dropped_frames`.

**What remains.** Frames from before a device's first configuration ever, and a longer break, can only be counted: nothing says what they mean.
