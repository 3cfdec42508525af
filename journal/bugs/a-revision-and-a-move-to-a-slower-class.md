# A revision, and a move to a slower class

Open, and in the README's known issues. 0.8.0 has it too, for a read by name.

1. Make a class `slow` with a lateness of 4 s, and a sensor in the default class.
2. Write a record that is 20 s old, and note the present as R. `range --with-late --revision R` has that record.
3. Move the sensor to `slow`, and at once write another old record. Six seconds later the same read has both.

A group's revisions trail the clock by its lateness. So the slow group logs the second record at a revision before the move, which the quick group has already made final. A feed of either class alone misses such records, 17 in a row in two runs.
The likely fix is for the gateway to log a moved sensor's late records only at a revision above its move.
