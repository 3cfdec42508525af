# A device changed its scale as the gateway connected

**How it showed.** Thirty PMUs announced a change of scale, and the gateway restarted as they made it. Five had every later frame saved at half its value,
with no flag and no word in the log.

**Who found it.** A tester, first with random faults.

**Cause.** The change fell between the device's answer and its first data frame. The bit had fallen before any frame could show it up,
and a configuration that a frame followed soon was trusted.

**Fix.** A configuration proves nothing about a frame unless another frame came before it. So the first frames of a connection, or after a silence,
are held while the gateway asks again.

**Tests.** `Changes.ADeviceMayChangeBetween*`, `Changes.ADeviceThatIgnoresTheCheckIsReadUpToASignOfChange`, and the first two of `test_device_checks.py`.

**Cost.** One more round trip for a connection's first frame. Some devices answer only before they start, and would never be recorded. So after a second
of frames and two requests, the first answer stands. That second's frames may be late, once in a run.

**Bugs of the fix.** A second tester made devices that hang up at the second request, or stop at it and start at the next whole second. Each was checked for ever, and hardly recorded.
Nor was one that starts so late and ignores the request. Now a device that can be asked may start a second later, and the checks end after two that it broke off:
`test_a_device_that_takes_a_request_badly_is_recorded`.

**What cannot be fixed.** Such a device, and one that sends unasked, cannot be checked. The latter is at risk only if the first thing heard of it is a configuration
that it replaces before its next frame. Its next configuration reveals that, and `values_in_doubt` gives the span.
