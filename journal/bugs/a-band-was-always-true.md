# A band was always true, and a limit meant two things

**Who found it.** An independent test of the clients.

**How it showed.** The trigger `not (59.9 < hz < 60.1)` never fired. For a `float32` of 59.9, `hz <= 59.9` was an event and `hz <= 59.9 and kv > 0` was none.

**Cause.** The first was read as `(59.9 < hz) < 60.1`. Only a plain threshold rounded its limit to the type of its channel.

**Fix.** A chain of comparisons is their conjunction. A written number is rounded wherever it is compared with such a value, also through `abs`, `min`, `max`, `of` and a name. Reading each `float32` as its shortest decimal would have been one rule, but changes every derived value.

**Tests.** `test_comparisons.py`.

**Cost.** None.
