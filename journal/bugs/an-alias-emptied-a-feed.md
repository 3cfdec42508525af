# An alias emptied a feed

**What happened.** `changes --channels freq --follow` was running when an operator stored the alias `hz` for `freq`. From then on the feed gave no records and no error, and its cursor went on. No release had this.

**Why.** A stored alias hid the channel's own name, as `--alias` does. But the reader chooses `--alias`, and somebody else stores an alias. Any read by the own name lost the sensors that had one.

**The fix.** A channel keeps its own name in a read whose globs, expressions or conditions name it by that and not by its alias. The test is `test_an_alias_takes_no_channel_from_a_read_that_names_it`.
