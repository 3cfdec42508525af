# A moved node's old process still voted

**Who found it.** An independent test of the core.

**How it showed.** Node C hung, and was started at another address with an empty disk. A record was saved on A and the new C. A crashed, the old C woke, and it formed a term with B. The record was gone, and the replicas differed.
Before that, no peer dialled the new address until it was restarted.

**Cause.** A report counted as verified by its sender's own word. Every model and the simulator had one process for each node. And a link was given up only if TCP lacked an ack, which a hung process's kernel still sends.

**Fix.** A process that its own config names, but the term's base does not, is not verified (T9). A link that gets no answer also dials the address that the cluster file now has, and changes over once that connects.
Dropping the link at once was our first idea. It would cut off every node that had yet to be restarted, when several addresses change in one file.

**What failed.** One seed in 1,500 then stalled: a stray Hello had a dead process named, and the live one lost its vote just as the third replica died. No report can tell that from a real twin, so a named process is now displaced only by one that goes on greeting.
Another seed then had a proposer name a dead process by its last Hello, though a later config named the live one. So that config now prevails.

**Cost.** A client whose node does not answer reads the cluster file up to ten times a second.

**What was left.** The peer must have accepted a config that names the new process. A peer that reported to that term, and was then cut off before it accepted, does not know. It is [now always a first member](a-trailing-peer-never-heard-of-a-successor.md), without which that term cannot commit.

**Tests.** `model/twin.pml`, `ASucceededProcess.*` and `test_moved_nodes.py`.
