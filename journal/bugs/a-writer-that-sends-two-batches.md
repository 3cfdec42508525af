# A writer that sends each replica another batch

**Since [fixed by running sums](running-sums.md).** This entry has the earlier attempts. `test_replicas_agree_whatever_a_writer_sends_each` showed it. No program of ours does this: it takes hand-made messages and a writer's credential.

**How it shows.** Three batches go out under one number, one to each replica. Each is valid, each replica's row says "one batch", and so it is delivered.
The replicas then give different answers for good.

**Cause.** The design has no agreement on content: a stream has one writer, whose batches never change. Rows count batches.

**What is fixed.** Nobody but a stream's own process can do it (D10), so no honest writer is acked for a batch that was not stored, and only the
sender's own sensors can differ.

**What was tried, on paper.**

| Remedy | Why not |
|---|---|
| A hash of the prefix in each row | Two rows can be compared only at one count. Members seldom sync the same batches together, and the writer chooses what each has. To deliver only at equal counts would stall under load; to let unequal ones pass prevents nothing. |
| The same, checked against the batches | Replicas and writers could, and readers have no batches. And a term that hears two replicas with different prefixes cannot tell which of them the third delivered with. It would wait for the whole roster, and then need a log that can be cut and written again under the same numbers. |
| Replicas tell each other each batch's checksum before they store it | Only this can be sound: a replica cannot know of a second batch unless a peer tells it. It adds a hop before every sync and doubles the messages, and an honest writer would pay that always. Ingest would also stop whenever the links between replicas are slow, which it now rides out. |

**The third was then built, as a trial.** A replica chooses the first checksum that it hears for a number, from the writer or a peer, and tells its peers. It stores the batch once one of them has chosen the same.
One with another batch fetches the chosen one. Rows, terms, readers and the log stay as they are, and it takes 60 lines.

| Tried | Result |
|---|---|
| The test above | It passes. |
| 150 seeds, and 97 of the 100 stories | They pass. The other stories were not run, and no simulated writer sends two batches. |
| `bench`, one group of 400 sensors on a busy machine, three runs each | The nodes took 0.65 to 0.71 cores, against 0.58 to 0.65. The median lag was 0.9 to 1.1 ms, against 1.0 to 1.3; the p99 was noise. It sent 12 messages a batch, where 6 would do. |

So it costs less than we had guessed. It was not kept, because it is not yet sound, and what would make it so is a change to the terms that needs the model and a run on 300 nodes:

- A choice is only in memory. A stores a batch on B's word, B stops cleanly, and B and C make a term without A (S4). They can then choose another batch of that number. A replacement has the same hole. Choices would have to
  travel in the farewell and in reports, or the stream be closed by any term that names a new incarnation.
- The checksum is not made to withstand a sender who seeks a collision.
- A replica of an earlier release makes no choice, so it would need a rule like L1.

**A second attempt, on paper,** looked for a simple rule to close the first hole. None was both sound and harmless to honest writers.

| Rule | Why not |
|---|---|
| Sync each choice before telling it | Two syncs in a row for every batch, and a replaced or wiped replica has still forgotten its choices. |
| A new incarnation chooses nothing for streams that were open before it | With one node dead and another restarted, or replaced, no batch of those streams gets a second choice. They stall. |
| Then close those streams in the term that names it | It is sound. But every restart of a node ends every writer's stream in its groups. Unacked records are judged again and effects lose their causes' streams, so a storage fault could reject on-time records (P10). |
| Store a batch only once all three have chosen it, or a term has dropped the third | One paused replica would stall ingest until a term, where a view now takes a round trip. |

A writer's credential can already write false values and hold back the frontier. We kept the 10 ms, and say in `docs/security.md` what a writer is trusted with.
