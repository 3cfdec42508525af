# A refused `dataset set` left a class

**Who found it.** An independent test of the operator's tools.

**How it showed.** `--class slow --lateness 2s --rollup 7s` exited with an error, and had made a class that cannot be dropped.

**Cause.** The class was made before the other settings were looked at.

**Fix.** The whole change is first tried on a copy of the catalogue. The first fix moved only the questions that need `--yes`. It had no test, and writing one showed the rest.

**Tests.** `test_a_refused_rollup_leaves_no_class`.

**Cost.** None.
