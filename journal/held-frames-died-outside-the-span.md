# Frames that awaited a configuration died outside the span

**How it showed.** Six seconds of an unasked device's frames vanished with a kill, and the report said 0.19 s.

**Cause.** They were only in the decoder's memory, of which the spool knew nothing. Likewise, a file of waiting records was removed a
second after they had left it, whether or not the spool had them by then.

**Fix.** [The command's marker](a-kill-before-the-cluster-was-reached.md) goes no further than the oldest frame that is held, or waits on a route
and is in no file. It passes what was handed on, and a file goes, only once the spool says that all offered by then is safe.

**Test.** `test_frames_that_await_a_configuration_are_kept_or_reported_after_a_kill`.

**Cost.** None. Such frames are reported and not kept: after a break, nothing shows which configuration describes them.
