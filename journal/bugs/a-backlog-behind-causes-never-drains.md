# A backlog behind causes never drains (fixed in part)

**Who found it.** The benchmarks; an independent test of stalls then traced it.

**How it showed.** One gateway has 3,400 sensors at 1,000 records a second, and 1,000 chains a second. After one group's pause of 3 s it never catches up.

**Cause.** Once 8 MB wait for causes, every new record of that group goes into the backlog, through the spool and back, until the backlog is empty.
We profiled 3,000 sensors, once, on shared cores. The gateway's thread was 38% busy before the pause, and 87% after it. Of the difference, about 20 points were
the spool's encoding and decoding, 10 the second pass, 8 the slower first pass, 6 the memory of verdicts, and 6 the causes. So a load above half of what a gateway bears cannot recover.

**What we considered, and did not build.**

| Idea | Why not |
|---|---|
| Trim each of those costs | By our estimate that raises the limit by a third, and leaves the feedback. |
| Send only blocked sensors through the backlog | A blocked sensor blocks its effects' sensors, so at this density nearly all are blocked within seconds. It would help sparse chains. |
| Let new records pass their sensor's backlog | It ends the feedback. But an old effect that is lifted past them must be rejected, and a successor must fit millions of records into gaps. |
| Stamp an effect at once, and withhold its batch until the cause is acked | Then an outage costs what it does with no chains. But it works only if one gateway has both, and it delays the acks of sound groups. |

**Fix.** The backlog of an open stream is kept, spooled and judged as whole runs, and only an effect and what waits behind it are judged singly. Two more causes turned up on the way:

- A turn took 4,096 records out of a group's backlog, however many it had put in. So long turns kept it from shrinking, whatever the cost of a record. A turn now takes out a quarter more than it put in, besides those.
- A sensor had one place for the end of its run, which the backlog and the open batch took from each other. So their runs were very short.

These are the longest stalls after a pause of 3 s. Each is one run at `-O1`, on four cores of a machine with a load of 50 to 140, where a core did about half its usual work.

| Sensors | Chains a second | Groups, gateways | Before | After |
|---|---|---|---|---|
| 3,400 | 1,000 | 3, 1 | Never caught up | 5.7, 6.5 and 7.2 s |
| 3,000 | 1,000 | 3, 2 | | 6.6 s |
| 2,000 | 2,000 | 8, 3 | | 7.8 and 6.0 s, with all four cores full |
| 1,500 | 5,000 | 3, 1 | | 11.5 s; in one shorter run, not before the load ended |
| 4,400 | 1,000 | 3, 1 | | 12.5 and 14.2 s. The median lag was over 40 ms before the pause. |
| 5,600 | 1,000 | 3, 1 | | Never caught up, in five runs. The median lag was 35 to 86 ms before the pause, in the three that showed it. |
| 5,600 | 0 | 3, 1 | | 4.3 s |

**What failed on the way.** With parcels of 50 ms and twice as much taken out as was put in, 5,000 chains a second did not catch up: nearly every sensor waited behind an effect, and the turns grew.
So a parcel now ends once a sixteenth of its sensors have an effect. A limit of 131,072 records a turn let the seal trail what was saved by 312 ms, and an existing test refused that.
Prefetching the memory of verdicts gained nothing. Copying a sheet's values in one piece took a loop of an eighth of the thread out of the profile, but did not save the heaviest load.
The new tests were first put in `backlog_test.cpp`, in place of the 18 that it had. An independent test noticed, and those pass unchanged.

**Cost.** A group's backlog keeps up to about 8 MB in memory, where it kept 4.

**What remains.** A record in the backlog is still copied and encoded twice, which we put at half as much again. So a gateway whose thread is nearly full before a fault may still not catch up. No test shows that, since it depends on the machine.
The next steps would be to encode and decode the spool on another thread, and to send a parcel with no effect as the batch that it was spooled as.

**Tests.** `BacklogBehindCauses` and `WholeRuns`. They replace `Chains.SensorsWithNoCausesStayOutOfTheBacklog`, which asked for the second idea above, and would still fail.
