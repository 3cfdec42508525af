# `extent` left out a hold that was dropped but still kept

**Who found it.** An independent test of the fixes to reads.

**How it showed.** Time after a hold expired, the retention was lengthened, and the hold was dropped. Its records could be read, but `extent` began after them.

**Cause.** The search took what is kept to be the listed holds, and everything from one horizon on.

**Fix.** The search asks the groups which spans have expired, and treats whatever lies between two of those as it treats a hold.

**Tests.** `test_an_extent_has_the_records_of_a_former_hold`, which failed before.

**Cost.** One more round of questions, and only once something has expired.
