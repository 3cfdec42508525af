# The directory

## The problem

Something must give sensors their ids, say which nodes hold which group, and make, change and mend groups. It must
never give out an id twice, and ingest and reads must not depend on it.

## One more group, with one writer

The directory is an open archive with one slot. Whichever of its three nodes holds that slot orders the edits, and a
takeover fences the last holder, exactly as for a standby gateway. So it needed no consensus of its own, and it is
replaced, recovered and simulated by the same code as any group. Its seal never moves, which keeps its batches out of
rewriting and retention.

The plan was that any replica asked for a change would take the slot. We dropped that before building it: twenty
gateways that time out at different moments would pass the slot round, at a term and a replay each. Automatic
replacement also needs someone who is watching when nobody asks. So the writer sends a heartbeat, and the others step in
after 500 ms of silence, in roster order. The timers choose who writes; the slot alone makes that safe.

## The log holds outcomes

A client sends a *change* ("register these"), and the log holds *edits* ("these, in group 7"). Logging changes would
be smaller, but then every client would have to run placement, in the same version for ever. With outcomes, the two
other replicas keep only the encoded entries and serve them in pages, and only the writer builds a catalogue. With
400,000 sensors the writer's node peaked at 139 MB, the other two at 31 MB, and any other node at 12 MB.

Each entry carries its request's random id, so a retry through another writer takes effect once. A refusal, and a
request that changes nothing, also wait for a batch to be acked: a deposed writer has no other way to find out.

The log is never compacted. Every new client replays it, so its start-up grows with the catalogue and with its history.
With 40,000 sensors, a million moves took the log from 2 to 59 MB, a restart of the cluster up to its first change from 0.3 to 0.5 s,
and a new client from 0.03 to 0.18 s. A snapshot entry alone would not bound that: the store must also learn to drop batches
of an open archive, and to copy such a log to an empty replica. Neither is built.

## The steward

The client could have sent `Create` and `Amend` to the groups itself, but a client that dies halfway leaves an archive
half finished. So the catalogue states what is wanted, and the writer's *steward* keeps asking each group until its
config agrees. It acts only while no edit is unacked, since what it tells a group cannot be taken back.

- **`Create` is sent only until the group is known to have formed.** A steward that simply made whatever was missing
  would revive a group that had lost every disk, and it would answer with a smaller picture. The same trap exists one
  level up: three wiped nodes look like a new cluster. Bootstrapping therefore needs a "nothing here" from every node,
  and a small file beside the cluster file remembers that it was done.
- **A new group is formed first, and listed by the anchor second.** The other order, in which the group starts at the
  bound of the anchor's term, stalls every full read until the group is up, and for good if one of its nodes has just
  died, because the list only grows. Instead the group takes no sensor until its frontier has passed that bound.
- **Settings are compared by content, not by version**, so adding a group costs a term in the anchor and nowhere else.
- **Silence is counted in rounds of asking**, not in time, so a steward that was paused condemns nobody. A live
  replica that its peers still count as a member is not dead, whatever the steward hears.

## What the tests found

Real nodes run in the simulator's world under pauses, one-way cuts, wiped disks and power losses, while clients make
changes. Six bugs were planted to test those tests. Five were caught at once. The sixth, a replica that serves entries
which it holds but has not delivered, was not, and has a test of its own now.

- The steward took the first spare to answer, not the best, in the seventh seed tried. It now waits for all.
- Thinking that through showed worse: a node's first replica could finish moving before its second was looked at. By then
  the only spare was no spare, and the directory stayed on two copies. The catalogue now remembers each node's successor.
- A replacement ends only when the whole new roster is up. If a replica that was to stay died meanwhile, neither was ever
  replaced. Such a replacement is now given up, and the dead one goes first.
- The verbs of `dataset` shared one `--cluster` variable, and the verbs that were *not* given filled it from the
  environment. `dataset set --cluster A` then changed cluster B. It showed only when a benchmark script ran in a shell
  that had the variable set.
