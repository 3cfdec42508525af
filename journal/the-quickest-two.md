# Pictures go by the quickest two replicas

## The problem

By default an instant was stable once every member held it, and whoever waited [evicted a straggler](a-straggler-by-proxy.md). On 300 machines each group then evicted a member 11 times a second. Where two replicas of a group are slow it is worse: they overtake each other, and each new view must come into force before any row of it counts.

## The options

All were built already, or are in commit 168f5f84. These are medians in ms, with the p99 in brackets.

| | Ten groups with slow hosts, on one machine | 300 machines |
|---|---|---|
| Every member, with the old takeovers | 40 (176), 51 (208), 63 (200) | 92 (411), 41 (133), and one that collapsed |
| The majority frontier, with the old takeovers | 55 (145), 62 (154), 36 (80) | 28 (137), 35 (103), and one that collapsed |
| Every member, with [the new](a-pause-is-no-death.md) | 25 (38), 27 (73), 26 (233) | Not run |
| **The majority frontier** | **22 (155), 22 (152), 21 (117)** | 38 (78), 28 (64) |
| The same, evicting only after 25 ms and never for late acks | 23 (39), 23 (207), 23 (42) | 32 (84), 27 (84) |

The collapses were a writer's starved link, and the large p99s on one machine are single takeovers. Neither has to do with the frontier.

**The majority frontier is now what a new dataset has.** It needs no change of the protocol: rule D8 has been in the model, the simulator and half of the audit's runs for long. A dataset from an earlier release keeps its setting, since nothing shows whether its operator chose that.

**Calmer evictions were not kept.** They took the evictions of a run from 2,200 to 1,400, and the time on two members from 5.5% to 3%, with no change in lag. But every ack would wait 25 ms for a paused replica in place of 3. Readers no longer evict at all, which had been most of it.

## What it costs

A picture may show a record that only two disks have. That was so before for a quarter of the time, in a view of two. An ack still needs every member.
