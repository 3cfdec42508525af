# Python hung after a fork

**How it showed.** A tester read from a store, and then read from it again in a `multiprocessing.Process`. That never returned, whatever its `wait`.

**Cause.** The child had the reader, and none of its threads.

**Fix.** At a fork the child gives up all that has threads, without destroying it. A reader connects again when it is next used. A writer or a subscription raises `Invalid`, since its place in the stream is the parent's.

**Test.** `test_a_forked_child_reads_and_is_refused_its_parents_writer`.

**Cost.** None.

The first fix missed the reader that an answer keeps for its notices, as a second tester found.
