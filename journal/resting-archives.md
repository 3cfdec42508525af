# What a finished archive costs

One finished archive cost 0.3 cores for ever. The cause was one comparison: "is the awaited instant sealed?" is true when nobody waits and
the archive is sealed to the end of time, so its replicas traded rows every millisecond. Mending that leaves 40 heartbeats a second for each replica, a poll from
the directory every 2 s, and a turn for every group whenever any has one. With 1,000 archives that is still the node's main job.

| Option | For | Against |
|---|---|---|
| Close an archive, and open it on demand | No memory, and a quick start | A replica that restarted stays unverified. After two restarts months apart, one death would make the archive wait for an operator. |
| Slow every timer of the protocol | No new state | Presence, patience and timeouts all derive from the heartbeat, and each needs a second value. |
| **Give the replica no turns** | A pause is already safe, so the protocol is untouched | Something must wake it. |

The hard part was what counts as news. Any message would let heartbeats keep the three awake. A request for an answer would let two restarted
replicas, waiting for a dead third, do the same. So a Hello is news if it differs from that peer's last, or asks after a silence.

A node with a new disk learns of its groups from Hellos, so resting replicas still greet in turn. Ten visits a second took seven idle nodes from 5% of a core to
7 to 10%. Now it is one a second, and twenty for one round after a node is lost.

After a restart each archive needs a term. Four recover at a time, and the directory replaces eight at a time, so neither crowds out a live group.
With 1,000 archives on six nodes, a dead node's share was replaced within about a minute.

Left: a node opens all its archives before it listens. With 500 on a busy disk that took 4.5 s.

## What still grew with their number

Profiles with and without 1,000 archives, subtracted, showed three things on the network thread.

- The directory's writer walked every group whenever any status came, many times a second. It now keeps an alarm for each.
- Each turn of a live group searched two tables of all the archives, which were never in the cache. That was 2.6% of all the CPU under load.
- Each second, every replica walked all the batches of its log, to see whether a segment could go. The directory's log is long after 1,000 imports.

The live p99 is now 1.5, 1.5 and 1.4 ms against 1.5, 1.6 and 1.6 without them, and the nodes take 0.62 to 0.66 cores against 0.57 to 0.67. Six idle nodes took 5.8% of a core with none;
with 1,000 they took 9.2%, and 7.3% after the first and the last of these changes, in single runs on a busy machine. The greetings and polls that remain do not grow with the number.

Left: `status` asks every replica of every archive, which held pictures for 3 to 7 ms over 60 ms. An open console does the same.
