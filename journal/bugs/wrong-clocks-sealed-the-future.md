# Wrong clocks sealed the future

**How it showed.** One `write` from a node's machine whose date was wrong moved the frontier there. So did two wrong nodes in a group with no writer.
The group then saved nothing until that date, and `status` said that nothing was wrong.

**Cause.** A replica held a seal against its own wall clock alone, and its peers fetched the batch unchecked. The clock stream needed only two clocks, whatever their jump.

**Fix.** The replicas share a ceiling that runs on monotonic time (`group/group_clock`, C1 to C3). No seal passes it, a restarted node inherits it, and gateways are told
it in place of a clock that has jumped. At a cold start any credible clock that says less time has passed, a node's or a client's, makes the group wait.

**Tests.** `test_wrong_clocks.py`, `model/ceiling.pml`, and the stories `running-group-follows-no-jump`, `wild-writer-and-its-node-seal-nothing` and `start-with-disputed-clocks-waits`.

**Cost.** Hellos gain two instants. A group whose clocks were all behind, or whose machines were suspended, follows the true time only after ten times the step, or once all its nodes are restarted together.

**Wrong guesses.**
- Asking a peer's clock to agree, batch by batch, stops one wrong clock only, and stops the group when the only peer is behind.
- The first ceiling came from any Hello. Seeds showed that a dead run's, or a reading from a queue, set it low, and the nodes then outvoted a right gateway.
- At a cold start the middle clock first prevailed within 10 s, and a third that was plainly wrong counted as consent. The audit got records saved ahead by both.
- A new group took its middle clock unchecked, so one added on wrong spares was shut for good. It now hears the directory's clock too.
- The time that comes with a message was read before the message. Used for the ceiling, it would raise it a little with each Hello.

## A start that no client bore out

**How it showed.** All three nodes restarted 30 s ahead, and the group took that time; so it did any other after a minute with no client. Two clocks that jumped
ahead after a cold start moved it 10 s at once. A restored cluster refused reads of late records for a minute.

**Cause.** An outage under a minute needed no witness, and a longer one only for a minute. One agreeing client overruled any that disagreed. Gateways were shown clocks that the group
itself doubted, and followed them. And a replica whose own clock was ahead as it began kept a claim to 10 s more, for ever, which any second clock redeemed.

**Fix.** One rule (C2): the group knows only that its bound has passed. What the nodes' clocks add to that is a jump, unless the slowest client that is there bears it out, and is followed as
a running group would follow it. Reads carry their reader's clock. A replica with no ceiling shows gateways none. The claim is gone: a replica that is ahead of the middle clock lets a peer begin, or waits a second for fresher Hellos.

**Tests.** The stories `start-a-little-ahead-awaits-a-client`, `start-with-no-client-takes-no-date`, `start-awaits-the-writers-it-had`, `slow-client-delays-a-start` and `jump-after-a-cold-start-is-not-followed`;
`test_wrong_clocks.py`; the audit's faults of clocks; two more planted bugs in `model/ceiling.pml`.

**Cost.** A read gains nine bytes. After a cold start, a group with no client keeps its frontier, and so its history, for ten times the outage; a new one waits for its first. A client that is slow by less than the outage holds the start for ten times its error, or until it leaves.

**Found on the way.** The simulator's sweep showed that a group which was added never joined, since nobody had spoken to it: the commands that make groups now show them their clock. And a group with no time evicts
nobody, so its dead replica was never replaced: `ReplacesEachOfTheDirectorysOwnNodesFromItsRack`.

An audit on starved cores then had a script's records `future` just after such a start. One cause was found by reading: only in its first second did a replica wait for fresher Hellos, and now a start often comes later. Stale ones set
the ceiling too low, and the group showed that time. It now waits from when it is borne out: `stale-hellos-set-no-ceiling`.

A tester then restarted a cluster with right clocks and one quiet group. `backup` showed no clock, so it took the dataset as stalled, and lacked all that was saved since. The first `stable` was from before the outage, and a rename reached back to there.
Now a backup is a witness, `stable` gives a stale frontier 400 ms to move (once in 10 s for each reader), and a change of labels waits until its group has the time or doubts it: `test_cold_starts.py`.

**What no rule can do.** Take two histories: an outage of length *d* with right clocks, and one of no length after which every node and every client that speaks is ahead by *d*. Every message and every disk is the same in both, so any
rule that ever resumes in the first seals the future in the second. The same holds for clocks that stay ahead for ten times their error, since otherwise one slow client, or nodes that were once behind, could stop a group for ever.
In both, nothing is deleted, and no answer changes: P1 to P7 hold, and the records of the skipped time are refused. A reader of 0.3.0 shows no clock, and is believed if its instant is within a minute of the nodes' and no other client is there.

**Considered.** Taking the slowest client's time as the ceiling, and not waiting. One slow client would then have right gateways outvoted, and their records `future`. Letting the frontier creep on from the bound by monotonic time is safe, but serves nobody: whoever looks is a witness.
