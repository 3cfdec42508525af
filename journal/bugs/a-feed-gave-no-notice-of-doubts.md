# A feed gave no notice of doubts

**How it showed.** `changes` gave the records of a span that was tagged `in_doubt`, and said nothing.

**Cause.** The feed came after the notices, and its batches have the tags of their own instants, which are from before the doubt.

**Fix.** Each batch is checked against the reader's latest catalogue, for the command, HTTP and Python.

**Tests.** `test_every_way_of_reading_gives_a_notice`, `test_so_does_every_replay_and_python_warns`.
