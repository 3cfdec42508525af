# A trailing peer never heard that a node had a new process

**Who found it.** A reading of what [the earlier fix](a-moved-nodes-old-process-voted.md) had left. The model shows it, once a term may have any first members.

**How it showed.** Node C hung, and was started elsewhere from a copy of its disk. B trailed, so the term that named the new C had only A and C as first members. B was cut off before it accepted. B and the old C could then form a term without what A and the new C had saved.

**Cause.** The quorum was A and B, but the first members were whoever lacked least, verified or not.

**Fix.** If the verified reporters are a majority, the first members include a majority of verified ones. So of any two peers that could vote beside the old process, both have accepted the config that names the new one.

**Tests.** `ASucceededProcess.IsKnownToBeSoByBothPeersThoughOneTrails`, and `twin.pml` with `ANY_FIRST_MEMBERS`.

**Cost.** If a member's machine is reset while the third replica trails, the group waits for that one to catch up, as it would if the machine had stayed down.
