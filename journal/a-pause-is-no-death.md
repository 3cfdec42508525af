# A pause is no death

## The problem

On 300 machines with no fault, groups began 266 terms in 4.7 s, and the last group of a picture was in one 71% of the time. On one machine, terms came only with standbys.

## Which request started them

We logged each Wedge with every stream's silence, and each config. The first suspects had been the side streams that the compactor awaits, and a silence that was really the group's. It was neither. Every term began with a writer that had been silent for 10 ms, which is a standby's wait, and they were of three kinds:

- **About half changed nothing.** The writer came back while the replicas were reporting, and the takeover was overruled. The group had stopped for nothing.
- **Takeovers for a stall of 10 to 15 ms,** often followed by a second, since the new writer is silent while it reads its tails.
- **Retries.** A term's timeout was 10 ms until a term had taken longer, so in a slow group a second replica proposed over the first.

So 10 ms lay inside the usual spread of a busy host. All that bounded the rate was the loser's back-off, which halves each second: about one term in two seconds for each group, as measured.

## The options

| Option | Outcome |
|---|---|
| A longer fixed wait | It slows every real takeover, on quiet machines too. |
| Both gateways write, and either's seal counts | They do not hear the same losses, so their batches differ, and a stream has one content. It needs a new protocol. Not built. |
| A second replica confirms the silence before the Wedge | Hellos already do that. The silences were real. |
| The standby waits by its own stalls | It sees neither the writer's link nor the replicas'. |
| **Each replica learns the silences that writers come back from** | Built (`src/group/pauses.cpp`). It measures the very thing that the threshold is applied to. |

The wait is six times the excess of such a silence over 5 ms, up to 125 ms, and halves each second. Up to 25 ms of it halves only each minute, because one short memory still lets a heavy tail through every few seconds in each of a hundred groups. We chose those by argument, and did not tune them. A term's timeout is now at least three times the group's patience.

**A real death.** A process that ends closes its connections, and the learnt wait then does not apply. Nor does it to a writer that is silent on purpose, which now says so. A machine that loses power is taken over after 10 ms if its writers have never paused, and otherwise after up to 125. That is the price.

## The quicker should write

With a learnt wait, a writer that stutters would keep its group for ever. So each gateway measures how late it wakes, which neither its own work nor a slow group can change, and a writer that loses over 4% of its time tells its standby. The standby takes over if it loses a quarter as much, hears every sensor, and gets its records in time. It remembers how it did as a writer, so that two which stall only while they write do not take turns.

**The first version made records late.** It went by stalls of 3 ms, and checked only that the standby's records came in time. An independent test gave a standby one frame in five less, or a lost slow device, or a narrow uplink, beside a writer that stalled for 6 ms. Each took over, and did harm that the old rule had not. Now only stalls count for which the old rule would have taken over too. The standby first counts each sensor's records for a second, and tries once in ten minutes. A real pair still hands over for stalls of 15 ms, and not to the standby that misses frames. The figures below are of the first version.

**We first made a narrow link worse.** On 300 machines one writer's tunnel was starved, and its batches came 1.9 s late while its sound standby looked on. The old rule had mostly got out of that by accident, since the gaps between queued batches set off a takeover, and the new one learnt those gaps as usual. So a replica now tells the standby how long the writer's batches take to come. With one writer's link at 0.7 of its need, on four groups:

| Three seeds | Median, ms | Worst |
|---|---|---|
| With the learnt wait alone | 818, 789, 759 | Over 1,000 |
| With the handover | 4.9, 4.8, 4.8 | 228, 167, 155 |

## A disk in memory that is always slow

The scenario that imitates slow hosts has its files in memory, and adds 12 ms to each sync of two replicas. A node took any such delay for a loss of its core, and so kept syncing on its network thread. It then read its sockets once in 12 ms, and the imitated links, which live in that thread, added two more such turns. Four slow jobs in a row now move the log to a thread, as on a real disk. **This gain is mostly the imitation's:** a real slow disk already had its thread.

## What each gains

Commit 168f5f84 has each behind a switch. These are ten groups with links of 1 ms, two slow disks in one group, three replicas that stop for 20 ms in 53, and two writers that stop for 15 in 47. Each ran for 8 s, in three rounds on a quiet machine. The limit is about 25 ms.

| | Median, ms | p99 | Terms in the last 6 s |
|---|---|---|---|
| 0.10.0 | 42, 41, 63 | 172, 268, 171 | 2, 3, 6 |
| None of the four | 40, 51, 63 | 176, 208, 200 | 7, 5, 10 |
| Only the learnt wait | 43, 39, 43 | 188, 175, 174 | 0, 0, 0 |
| Only the handover | 58, 66, 71 | 176, 313, 275 | 4, 6, 15 |
| Only the log's thread | 36, 57, 27 | 178, 188, 203 | 30, 16, 4 |
| Only [the majority frontier](the-quickest-two.md) | 55, 62, 36 | 145, 154, 80 | 8, 10, 2 |
| **All four** | **22, 22, 21** | 155, 152, 117 | **0, 0, 0** |
| All but the handover | 21, 23, 26 | 30, 39, 114 | 0, 0, 0 |
| All but the thread | 36, 54, 57 | 89, 186, 169 | 0, 1, 0 |
| All but the majority frontier | 25, 27, 26 | 38, 73, 233 | 0, 0, 0 |
| With only replicas slow: 0.10.0 | 61, 52, 57 | 228, 198, 192 | 8, 8, 15 |
| With only replicas slow: all four | 22, 21, 22 | 43, 30, 37 | 0, 0, 0 |

**The handover shows no gain here,** since the slow group hides a stall of 15 ms, and none on 300 machines either: 28 and 38 ms with it, against 27 and 35. We keep it because nothing else would ever replace a writer that keeps stalling, which the old rule did.

## What stands in the way

A p99 of over 100 ms above is, in the one run that we traced, a single takeover in the group with two slow disks, which stopped it for 215 ms. A term saves a vote twice at each replica, and a vote takes two syncs, of its file and of its folder. With the log's syncs between them and the new writer's first batch, that is about ten in a row. Votes in the log would halve that, but change what is stored. We made takeovers rare, and did not make them cheaper.
