# A straggler of another count ended the wait for a gap

**Who found it.** A sweep of the simulator's seeds: seed 11889. It was a known issue for an old session, and here the stragglers had automatic keys.

**How it showed.** "P10: 1/1/377 was on time, and is out_of_order". Record 378 had overtaken it, and its cause lifted it past 378's time.

**Cause.** A record that follows a gap waits until the missing one would be late. In case its own time is wild, the gap was taken to be as old as the oldest record in the sensor's line. But a record of another count says nothing of when the missing one was made. So an old one ended the wait, and 378 was stamped too soon.

**Fix.** The line dates the gap only if all its records are of one count.

**Test.** `Causes.AnOvertakenEffectIsSavedThoughAStragglerOfAnOldSessionComesFirst`.

**Cost.** Such a straggler holds the seal until the gap is filled or late. The seal may then trail by up to twice the lateness, which P12 allows.
