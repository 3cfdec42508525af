# `write` never gave up while lines kept coming

**How it showed.** With the nodes paused, `--wait 2s` and 20 lines a second, it still ran after 14 s. Nothing was lost.

**Who found it.** A tester.

**Cause.** It began to wait for answers only after 200 ms with no input, or at 131,072 unanswered lines.

**Fix.** It begins once any line has had no answer for 200 ms.

**Test.** `test_write_waits.py`.

**Cost.** A steady script that used to outlast an outage by accident now needs a `--wait` that is long enough.
