# The directory seemed silent on starved cores

**Who found it.** An independent test of the operator's commands, in a rolling upgrade under TLS.

**How it showed.** For 15 to 30 s, commands said that the directory did not answer.

**How it was traced.** The same script ran with a probe that listed the holds every second.

| Nine nodes and their clients had | Longest time with no answer |
|---|---|
| Four cores of a busy machine (no probe) | No stall was reported |
| One core | 100 s. It began before any node was upgraded. |
| One core, and `FREEZEFRAME_REALTIME=0` | 3 s |

On one core the nodes' real-time threads took nearly all of it. A probe that waits 2 s took 5 to 20 s from start to end, so it was the command that did not run. Neither the upgrade nor the directory has a part in that. The first run's logs are gone, so that it had this cause is an inference.

**Not changed.** No thread is near the 90% at which it gives its priority up. A rule for the whole machine would make the nodes the ones to starve. The manual has the limit.

A [fetch that gave up early](a-far-client-went-by-half-a-catalogue.md) made a slow client say the same, and that is fixed.
