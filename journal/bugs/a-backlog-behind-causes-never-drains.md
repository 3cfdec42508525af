# A backlog behind causes never drains (not fixed)

**Who found it.** The benchmarks; an independent test of stalls then traced it.

**How it shows.** One gateway has 3,400 sensors at 1,000 records a second, and 1,000 chains a second. After one group's pause of 3 s it never catches up.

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

Keeping, spooling and judging a backlog as whole runs, as batches are, seems the way that suits every case.

**Test.** `Chains.SensorsWithNoCausesStayOutOfTheBacklog`, which is expected to fail. It shows only the first step of the feedback.
