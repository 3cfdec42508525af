# Two slow nodes outvoted a script that was starting

**How it showed.** Two nodes of an idle group were 500 ms behind, and its frontier followed them. A script with a right clock started, went by theirs, and rejected its timed records as `future`.

**Who found it.** The audit, with faults of clocks that overlap.

**Cause.** It is two clocks against two, and the nodes' median decided. That is right when the script shares a wrong machine with the third node.

**Fix.** The two cases differ: a node that has jumped ahead shows its group's ceiling, and not its own clock. So one replica that agrees confirms a gateway's clock, if another is behind it.
Two that are behind outvote it only once the third has answered, or after half a second.

**Tests.** `SlowNodes.ThatHaveCaughtUpWithTheFrontierDoNotOutvoteAScript`, `ThatAnswerBeforeTheThirdDoNotEither`, and `AreRightIfTheThirdAndTheScriptHaveJumpedAhead` for the risk.

**Cost.** Such a script's records wait for the slow nodes, as a running script's do. One whose clock is ahead starts half a second later if a replica is down.
A script is believed if it and one node share a time that two of the nodes once kept for long, such as a machine that has missed a leap second. Its records then wait too.

**What is left.** If the third is down, every clock that the script is shown is slow, which is what a script sees whose own clock is ahead (`WhoseThirdIsDownDoNotEither`, expected to fail).
Telling it the ceiling could settle that, and was not tried. Nothing can if the group took its time from the two at a cold start.

**Considered.** Having a slow node abstain while a peer's clock is at the ceiling. After a leap second that one node missed, the two right ones would abstain for good.
