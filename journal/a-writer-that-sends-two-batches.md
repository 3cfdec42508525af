# A writer that sends each replica another batch

**Open.** `test_replicas_agree_whatever_a_writer_sends_each` shows it. No program of ours does this: it takes hand-made messages and a writer's credential.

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
| Replicas tell each other each batch's checksum before they store it | This is sound, and the only thing that is: a replica cannot know of a second batch unless a peer tells it. It adds a hop before every sync and doubles the messages, and an honest writer would pay that always. Ingest would also stop whenever the links between replicas are slow, which it now rides out. |

A writer's credential can already write false values and hold back the frontier. We kept the 10 ms, and say in `docs/security.md` what a writer is trusted with.
