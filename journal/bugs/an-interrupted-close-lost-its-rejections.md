# An interrupted `close` lost its rejections

**How it showed.** Of 220 Python writers that were interrupted in `close()` and closed again, one raised no `Rejected`, although it had a late record.

**Who found it.** A tester of [the first fix](an-interrupt-skipped-a-report.md).

**Cause.** That fix ran pending handlers before the native call took the count. A signal that came just after still raised in Python, between the taking and the `raise`.

**Fix.** The native call raises `Rejected` itself, so no Python code runs between the two.

**Test.** `test_a_close_keeps_its_rejections_wherever_it_is_interrupted`, which raises at each point where Python could run a handler.

**Cost.** None.
