# Following for days did not show the present

**How it showed.** In a window of days the console stood a minute behind under "Live". With a short retention it called the present expired.

**Cause.** The window's end was rounded down to a ten-thousandth of its length, and the picture and the reads end there.

**Fix.** It is rounded to a second at most.

**Test.** `test_following_for_days_still_shows_the_present`.

**Cost.** A long window is read again more often, though never while a read is under way.
