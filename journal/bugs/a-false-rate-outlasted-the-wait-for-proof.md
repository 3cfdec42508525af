# A false rate stood in a long capture that lacked every wrap

**Who found it.** An independent test of the fixes to Sampled Values.

**How it showed.** A capture of 4 s lacked the samples around each second, and its SCL file stated a false rate. Every time was wrong, with no note.

**Cause.** After 2.1 s with no wrap the stated rate was believed. Only a shorter capture had its pace compared with it.

**Fix.** The end of that wait makes the same comparison as the end of the file.

**Tests.** `test_a_false_rate_is_belied_though_each_wrap_is_lost`.

**Cost.** None.
