# An interrupt skipped a report

**How it showed.** After Ctrl-C in `next()`, a Python subscription went on with the report after the awaited one. An interrupted `flush` forgot its rejections.

**Who found it.** A tester.

**Cause.** Python runs a signal's handler as a native call returns, before its result is assigned. The native side had moved on.

**Fix.** The native side puts the report into a list that the subscription owns. `flush` lets the handler run before it takes the count.

**Tests.** The last two of `test_python_interruptions.py`.

**Cost.** None.
