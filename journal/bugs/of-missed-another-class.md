# `of()` missed what its sensor recorded in another class

**Found by** an independent test of 0.7.0, whose README listed it.

**How it showed.** In a read of one class, `of()` was NaN or an older value wherever its sensor had been in another class. In a condition it was never refused. And a later move made a past read fail.

**Cause.** The check went by the sensor's present class.

**Fix.** The read's own groups show whether the sensor was theirs throughout. If they cannot, the others are asked, and the read is refused just if one has a record that bears on it. A trigger then reads that class too.

**On the way.** An independent test of this fix found that it had let through a wrong answer. A breaker that had moved, and had not reported since, needs no other class. But its value came from the class's picture, which leaves it out, so it was NaN and a trigger went blind. That picture now has departed sensors.

**Tests.** The last two of `test_names_bound_once.py`.

**Cost.** A read of a class with `of()` takes one more round trip, and up to three around a move.
