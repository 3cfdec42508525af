# Two replacements lost a confirmed hold

**How it showed.** A hold was confirmed while one replica was down. That one had already let the span go, and came back with a full disk, so it could not copy it.
The other two were replaced in turn, and each `replace` exited 0. The span was then `expired` on all three.

**Who found it.** A tester.

**Cause.** A newcomer copied the base of whichever peer it had heard last. The guard against losing a hold looked only at what the newcomer had itself, which was nothing.
It would have fetched the span two seconds later, but the leaver had erased it by then. A wiped replica likewise counted as caught up without the span.

**Fix.** Rule E5. No step of a replacement is taken while the newcomer may lack a held span that another replica has. An empty or damaged disk accepts no config until it has them,
and waits for a peer that is down, which may have the only copy. A replica that needs a base tries the peer that keeps the most first.

The first idea was to let only the newcomer refuse the config. But a hold may be added after it has caught up, and then it is a first member, and its refusal would stop the group. So the proposer checks.
A replica with an intact disk is not held back: with a full disk it would never vote again.

For a longer retention there is only the choice of source, since a horizon never falls and a check could never be met afterwards. What the better peer alone has had outlived the old retention, so it was never promised.

**Test.** The stories `newcomer-brings-a-hold-before-the-leaver-goes`, `hold-is-added-during-a-replacement`, `wiped-replica-has-the-holds-before-it-counts` and `newcomer-copies-the-longer-history`.

**Cost.** A Hello has one more instant. A replacement does not end, and a wiped replica does not vote, while it cannot copy a held span: for lack of room, or as the only copy is damaged or down.
Stopping a leaver ends the wait for its copy. A replica whose better peer is silent takes the worse base at least 3 s later.
