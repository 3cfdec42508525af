# Wrong clocks sealed the future

**How it showed.** One `write` from a node's machine whose date was wrong moved the frontier there. So did two wrong nodes in a group with no writer.
The group then saved nothing until that date, and `status` said that nothing was wrong.

**Cause.** A replica held a seal against its own wall clock alone, and its peers fetched the batch unchecked. The clock stream needed only two clocks, whatever their jump.

**Fix.** The replicas share a ceiling that runs on monotonic time (`group/group_clock`, C1 to C3). No seal passes it, a restarted node inherits it, and gateways are told
it in place of a clock that has jumped. At a cold start any credible clock that says less time has passed, a node's or a client's, makes the group wait.

**Tests.** `test_wrong_clocks.py`, `model/ceiling.pml`, and the stories `running-group-follows-no-jump`, `wild-writer-and-its-node-seal-nothing` and `start-with-disputed-clocks-waits`.

**Cost.** Hellos gain two instants. A group whose clocks were all behind, or whose machines were suspended, follows the true time only after ten times the step, or once all its nodes are restarted together.
A group that was off for over a minute moves its frontier only once a client has come, or a minute has passed.

**What no rule can do.** If every node boots with one wrong date and no client knows better, that is a long outage to them. The frontier follows, though nothing is deleted.
If that date is under a minute ahead, no client is asked, since one slow client could then stop every restart.

**Wrong guesses.**
- Asking a peer's clock to agree, batch by batch, stops one wrong clock only, and stops the group when the only peer is behind.
- The first ceiling came from any Hello. Seeds showed that a dead run's, or a reading from a queue, set it low, and the nodes then outvoted a right gateway.
- At a cold start the middle clock first prevailed within 10 s, and a third that was plainly wrong counted as consent. The audit got records saved ahead by both.
- A new group took its middle clock unchecked, so one added on wrong spares was shut for good. It now hears the directory's clock too.
- The time that comes with a message was read before the message. Used for the ceiling, it would raise it a little with each Hello.
