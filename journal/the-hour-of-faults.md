# The hour of faults

## The question

Does `long-run.toml`, at 300 nodes and unchanged, pass for its whole hour with level memory? It needs about 30 cores for an hour, which our one machine cannot spare.
A run that is scaled down has several times the faults for each group, so it does not answer that. Ten hosts of 8 cores proved too few, so we use 20 of 6, and one more for the readers and the checker, and look for faults in runs of a few minutes first.

In the first sitting no run held for even 20 s without a refusal. [The second](#the-second-sitting) has the answer.

## The first sitting

The machines were virtual, on shared hosts, and their network is a tunnel that uses their own cores. From the third run on we started 24 or 26 hosts, and used the 20 that had lost least time in a trial of 9 s.
That helped little: in two minutes, 14 of those 20 lost over one of their six cores at some time, and two lost over three. Each run was stopped once it had failed. In all they took about 55 core-hours.

| Hosts | What had changed | Result |
|---|---|---|
| 10 | Priorities and [resting streams](catching-up.md) | No read was answered. One host dialled 620,000 times, and was lost after 20 s. |
| 20 | Dials, repeats about causes, collectors that say they are alive | Reads were refused from 0.7 s, and ingest fell behind. The reader's link stayed at its limit of 37,000 packets a second. Ten of the quieter hosts, with no collectors, refused reads too. |
| 20 | A wider window of reads; asking the laggard first | Ingest held, but the frontier was up to 5.7 s behind, and most reads were refused from 0.9 s. From 46 s, 591,258 on-time records were rejected. A stream between two hosts had closed, and a gateway had restarted on a host that was losing two cores. |
| 20 | Questions that hold a frontier pass mere reminders | No refusal for 12 s. After the first kill of a gateway it stayed behind, and 567 on-time records were rejected. The checker also reported wrong answers: a restarted simulator had numbered a sensor's records wrongly. |
| 20 | The laggard is asked first until a whole picture is answered | Refusals at 13 s, none from 16 to 34 s, and then most until we stopped at 100 s. The frontier fell 10 s behind and caught up. No on-time record was rejected and no answer was wrong, but [one sound effect was rejected](bugs/an-expired-cause-and-a-cut-off-replica.md). |

Two easier loads passed on the same hosts.

- `long-run.toml` with 10 pictures a second that wait for 5 s passed for 32 s. Its longest stall was 1.1 s.
- `chaos.toml`, unchanged, passed five times of five on the last build, with seeds 61 to 65, and once on the third. Four of the five refused no read, and stalled for at most 580 ms. One refused 9 of 6,600, and stalled for 1.5 s.
  The median lag was 30 to 47 ms. Memory was still rising, from 6.6 GB in the first half to 7.5 GB, so these runs do not show that it is level.

## What that left

- **Chains pass one slow host's delay to every group.** A backlog of links drains at the pace of the slowest gateway that they cross. We did not separate that from the hosts' lost time, for want of quiet hosts.
- **The reader's link is nearly full.** Pictures and read-backs take 160 to 180 MB/s of it, and the most that we saw it carry was 230. So a stall of 300 ms can take over a second to clear, which is the reads' wait.
- **A parked range is repeated.** In a stall the reader sent 16,000 plain requests a second. We take them for the ten ranges a second, each waiting in most groups.
- **Evictions are frequent on such hosts:** about 25,000 false ones a minute. We did not measure what they cost.

## The second sitting

**First question.** On hosts of 8 cores, how much time is stolen, and which thread or link is nearest to full? One machine shows that the two gateways with tracked clocks are,
but it cannot show the readers' link, the tunnels, or how 20 gateways delay each other. That needs all 300 nodes for about a minute.

**Second question.** One of twenty hosts is nearly always losing cores. Does a single machine of 32 cores, which has no tunnels and one host's luck, hold the whole scenario?

**Third question.** With fewer reminders, and a cheaper backlog and spool, do 20 hosts stay bounded and catch up for five minutes?

**Fourth question.** Both runs so far had one host that lost four of its cores for minutes. Do the quietest 21 of 27 machines hold five minutes, and does keeping to fewer cores, which sleep less, lose less time?

**Fifth question.** Five minutes passed. Does the hour, on the same machines, with level memory?

These are all the tries, each with the scenario's own seed. Each machine had 8 virtual cores, but for the second try's.

| Machines | What had changed | Result |
|---|---|---|
| 20 hosts and a reader, for 70 s | [A cheaper memory of verdicts](catching-up.md#tracked-clocks-with-dense-chains) | Failed. A host used about 2.2 cores, but one lost four from 21 s on. It refused 13 reads at 8 s, and nearly all from 30 s. One sound effect was rejected, 622 read-backs were missed, and a record that came 250 ms before its gateway's kill had no verdict. |
| One of 32 cores, for 45 s | | Collapsed in its warm-up, with a quarter of its time stolen. No read was answered, 7.3 million on-time records were rejected, and gateways were killed, probably for want of memory. |
| 20 hosts and a reader | Fewer reminders; a cheaper backlog and spool | Collapsed at once, and was stopped. One host lost four to five cores from the start. A sound effect was rejected. |
| The quietest 21 of 27, for five minutes | Each host's processes kept to four cores. A gateway remembers verdicts in all its groups. | **Passed.** None of 33,000 reads was refused, and the longest stall was 840 ms. |
| The same machines and build (f763045e), for the hour | | **Passed,** at the only try. None of 396,000 reads was refused, and the longest stall was 1,047 ms. Memory was 11.4 GB after 10 minutes, 11.9 after 30 and 12.2 after 59. We did not trace that slow rise. |

**Fewer cores lost less time.** We had sized the hosts up, for slack, and that was the wrong guess. A virtual core that sleeps must wait for its host when it wakes, and the scheduler spreads threads over idle cores.
On the four noisiest machines, five groups lost 2.1 to 3.3 cores on eight, and 0.2 to 0.6 on three just afterwards. We changed that and the choice of hosts together, and never ran the old build in that way. So we cannot say how much the code's changes gave.

**The rejected effects.** A writer began to remember a group's verdicts only when it was first asked there. In the added group each gateway has few sensors, so its first question could be about a cause that had expired.
`ExpiredCause.IsRememberedInAGroupOfWhichItsWriterWasNeverAsked` failed for that, and it is mended. We did not prove that it was what those runs met.

**What is still left.** A stall of several seconds beside the dense chains may never be caught up. A parked range is still repeated, and false evictions are still frequent.
