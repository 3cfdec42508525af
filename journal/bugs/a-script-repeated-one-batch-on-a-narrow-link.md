# A script repeated one batch on a narrow link

**How it showed.** In an independent test of the limits, `write` of 20,000 lines failed on a sound link of 10 Mbit/s, which it had filled with copies of one batch.

**Cause.** Replicas heard of a writer only by whole batches. One of 1 MB took longer than the script's grace, so its stream was closed, and it sent the same batch in the next.

**Fix.** Bytes of a message that has been arriving for over 10 ms start a stream's silence again, and the replica then sends its row, so that the writer does not take itself for deaf. Quicker messages do not count: a gateway that has given one group up must not seem alive to it for writing to another.

That alone would let a slow script hold every picture for as long as its megabyte takes. So a script judges no more records once twice its send window is unacknowledged, or 128 KiB if that is more.

**Cost.** A script reaches its full megabyte a few round trips later. A gateway with a slot still stamps all that it is given at once, and holds the frontier until its link has carried that.

**Test.** `test_a_script_saves_all_its_lines_over_a_narrow_link`.
