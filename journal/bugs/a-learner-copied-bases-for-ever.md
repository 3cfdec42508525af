# A learner copied bases for ever

In one simulated run a replica was still a learner ten seconds after the last fault. Scripts were opening and ending streams all the time, so configs kept forgetting old ones.
A replica that is behind a forgotten stream must copy a base before it may fetch batches.

From its last state we guessed that it was fetching too slowly. The messages showed that it had not fetched a batch for nine seconds. It copied one base after another:

1. It asked for a base, which the peer then pinned for a second.
2. The base itself and the files of the late log came at the polite pace, so the copy took about 1.4 s.
3. By then the pin had ended, the peer's base had risen, and more streams had been forgotten. So it began a new copy, as politely as the last.

A copy grew less polite with each of its own rounds, but nothing carried that from one copy to the next. With real sizes this needs a base of tens of megabytes, or a flood of late records, and scripts too.

A longer pin would only move the size at which it happens, and would hold up the peer's rewriting. Having the group wait for learners before it forgets streams would let a dead one grow the config. We built neither.
A catch-up that begins within 10 s of another copy now counts as its next round. That run then ends, whole, after 4.2 s. The cost is that such a replica takes more of its peer's bandwidth, as it must in order to catch up.
