# Holding the retention for triggers

**The problem.** A trigger's hold came after its check, and the retention did not wait for either. [An outage or a slow class lost the fault](bugs/unchecked-records-expired.md).
[The first design](watching-triggers.md) had kept progress out of the catalogue, so that it would not grow.

| Option | Outcome |
|---|---|
| An ordinary hold with no end, moved on from time to time | A directory's writer of 0.7.0 would take it for one that it had lost, and keep it for ever. |
| Progress in the writer's memory, sent to the replicas with its questions | No entries and no terms. But a new node or a restored cluster could not tell a span that had expired after its check from one that was missed. |
| Progress in the log, and one instant in the groups' settings | Chosen. A hold and the progress past it travel in one version of the settings, so nothing can overtake. |

Only the last was built.

**The log grows.** An entry has the dataset's whole head, since that is what older clients and backups understand. One entry serves all of a dataset's triggers, twice in each retention: 24 a day for a retention of two hours or more.
A retention of 2 s would make 86,400 a day. So a node has an allowance of 500, and earns one in five minutes. Such a brief retention then keeps up to five minutes.

**A full disk.** At first a disk under 128 MB ignored the triggers at once. Then any other program that filled it during an outage of seconds cost the fault, and freed almost nothing. It now waits 30 s past the retention. What it then deletes is logged as missed.

**Classes.** Progress is of all a trigger's classes together. While one is down, the others' firings [are logged ahead of it](bugs/one-class-held-up-a-whole-trigger.md).
