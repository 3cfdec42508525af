# A second `close` said that all was saved

**How it showed.** In an outage, Python's `Writer.close()` raised `Unavailable`. Called again, it returned at once, and 100 records were lost with the script.

**Who found it.** A tester.

**Cause.** The writer marked itself closed before it waited for the verdicts.

**Fix.** It is closed once it has them.

**Test.** `test_close_fails_again_while_records_have_no_verdict`.

**Cost.** None. A `with` block whose `close` has failed waits once more as it ends.
