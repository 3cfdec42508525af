# Three of the simulator's checks had been loosened

**Who found it.** A reading of the changes to the checks since 0.3.0.

| The check allowed | Now |
|---|---|
| A new grace for each stream that a former run opened while its successor was out | Removed. 5,000 seeds in which every lone gateway had a former run pass without it. |
| A whole grace for a takeover whenever any writer, in any group, had held the frontier since the standby's start, and then any time at all until the dead gateway was back | Three quarters, as in 0.3.0, unless the dead writer's own seal is short of what the standby has surely heard. Then exactly the grace. |
| Rejections for as long as a gateway that was back had no stream, in runs where nodes fail too | Only until 100 ms after the nodes' last fault. A script has its grace more, for which its dead forerunner keeps its sensors. |

**The exception is needed.** A standby cannot tell a death from a pause. If it took over early from a paused writer that has records which it lacks, they would be
[late within the grace](each-of-a-pair-has-a-grace.md).

**The system's fault.** The standby itself went by the group's frontier, so another site's outage made its takeover take 500 ms and not 375.
Replicas now tell it the seal of its own slot. The test is `NewStandby.IsNotSlowedByAnotherSitesHoldOnTheFrontier`.

**Cost.** A trailing field in `AskFrontier` and in `Frontier`. With a replica of an earlier release, the standby goes by the frontier as before.

**A wrong guess.** The limit of 100 ms was first set for scripts too, and seed 170 of `--only both` failed: a restart of a node had begun the dead script's grace again.
