# Clients that hold a part of the catalogue

**The problem.** Every client replayed the directory's whole log, and held every sensor. At 3 million sensors `at` of one name took 7 s and 1.6 GB, and so did each HTTP write. A directory node replayed the log at each start too, and kept all of it in memory.

## One mechanism

A **snapshot** is the state after some entry, cut down to a **scope**. A client takes one when it is far behind or lacks sensors, and otherwise applies entries as it always did, passing over the sensors that it does not hold. The same encoding is a node's own file and the base of a gateway's copy.

| Option | Verdict |
|---|---|
| Load chunks of the sensors lazily, behind the old interface | A look-up would block on the network inside state machines, with no way to fail. A pattern would still load everything. Not built. |
| The directory sends each client differences of its state | It would need each client's last head, or send 100 kB to 4,000 gateways for each edit. Entries are already small. Not built. |
| A snapshot as an entry of the log | It bounds nothing unless the store can drop an open archive's batches and copy such a log to a newcomer. Not built. |
| **Scoped snapshots beside the log, and then entries** | Chosen. `apply_entry` stays the only logic, and the replicated protocol is unchanged. |

Three rules keep it small.

- **A scope is a test of one sensor's labels, past or present.** So `as_of` and `select` need no change. An entry that brings an unheld sensor into the scope is not applied: the client takes a new snapshot. Kin and namesakes are not the directory's business; a gateway asks again until nothing is lacking.
- **A client never lets go of a sensor.** Much code looks an id up and takes it to be there. When a small dataset grows large, the client keeps what it has and stops taking others.
- **A small dataset is held whole.** Most clusters then lose nothing while the directory is down.

A snapshot is made by a worker from a copy of the catalogue, and a copy cost a millisecond at 3 million sensors. So `SharedVector` has a second level, and gaps. Five tables by sensor id took up to 96 MB each for one late id, and are paged now.

A writer's catalogue may be ahead of what is delivered, so each replica keeps a settled copy. A deposed writer goes back to that, where it used to replay the log.

## What is left

- The store keeps an index entry for each batch, and the directory's are never rewritten. So a node's memory and start still grow with the log, though far more slowly. The directory's group would need a base, and a way to copy old entries to a newcomer.
- The directory keeps every change of labels in memory. Old retags could be on disk, by sensor.
- A tier's cuts keep their dataset's entries in the writer's memory, unpacked.
- Holds are still spans of the whole dataset, in its head and in each group's config. So the limits on holds and triggers stand. A trigger for each substation needs holds by group or by sensor, through retention, the tier and backups.
- `serve`'s readers, SQL, Python's writer, `export`, `publish` and the triggers' watchers hold every sensor.

## The rack of 170 groups

That run had timed out on three cores. Its 681 nodes take 2.5 of those cores while idle. The audit of another such run shows all 171 replacements done 27 s after the loss, with the cores full and the directory using a twentieth of one. Each `status` then took 7 s, and the benchmark ran one every second. It now reads the audit.
