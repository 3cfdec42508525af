# Checking every answer at 40 million records a second

## The problem

A benchmark that does not check its answers can buy any lag by being wrong. At Tidewater's load there are
40 million records a second to account for and 4 million rows of pictures to verify, on a machine that the
store itself nearly fills. Gateways get killed in mid-batch, and an hour's run must not grow.

## Remembering what was sent

Keeping the records would take 1.5 GB a second. Instead a record is a pure function of the seed, the
sensor and its number, so only what the store *decided* has to be kept: the verdict and the stamp.

Two parts of a scenario fought that.

- **Poisson timing** is naturally a running sum, which a restarted gateway would have to replay from the
  start. Records now come in blocks of 256, each of which takes its times from one of 256 patterns of sorted
  uniform draws. That is a Poisson process conditioned on its count, with constant-time access.
- **Causal chains** add records between the regular ones, which shifts every later number. The first idea was
  to let a hop take over the nearest regular record. That fails for slow sensors, where many hops share one
  period. So hops are planned before the run, at 24 bytes each.

## Remembering what was decided

These were weighed on paper; only the last was built.

| Design | For | Against |
|---|---|---|
| A table in shared memory, 8 bytes a record | Survives a killed gateway | 320 MB/s whether or not anything is unusual; one machine only |
| The same, written to files and merged afterwards | Works across machines | Answers must be stored too, at 150 MB/s |
| Runs of verdicts over TCP, into runs for each sensor | A tick of 2,000 locked sensors is 13 bytes; a sensor's whole history is one run; the same on one machine or many | The last 10 ms of a killed gateway's verdicts are lost |

The last objection turned out not to matter, because the checker needs a notion of doubt anyway. A record
in flight when its gateway dies may be stored or not. So a record with no verdict is *in doubt*, the first
answer that covers it settles the matter, and later verdicts and answers must agree. That also removed the
need to wait for a paused gateway before judging an answer, and it is what catches a frontier that runs
ahead: the record that the answer left out is acked afterwards.

Tracked clocks are the costly case, since each record has its own correction: 8 bytes on the wire and 16 in
the checker, until no reader can ask about it any more.

## Causes

Reading pictures between the hops of each chain would test a few instants. If every picture matches the
stamps, it is enough that each stored effect has a stored cause with a lower stamp, and that covers all
instants. The checker does that for every link.

## Idle priority was not enough

The judges run under `SCHED_IDLE`, and at first they shared a queue with the readers under a mutex, and freed
the pictures that they had checked. In the first full-size run the machine was saturated, the judges got 0.02
cores, and answers came up to 9.7 s late, far past their 1 s bound. Saturation alone may explain some of that,
but an idle thread that is descheduled while it holds a lock stalls whoever wants the lock, and the watchdog
that should have raised its priority needed the same one. Now a clerk at normal priority stands between:
judges take no lock that a reader needs, and free nothing of theirs.

## Reading back

Reading every record from all three replicas would be 120 million records a second through the query path,
three times the ingest. So the read-back has a budget, spent on short slots of one group at a time. At a
million records a second from each position it and the second reads cost the nodes about 1.4 cores and showed
in the p99, so it is now a quarter of that. Around a fault it reads everything in the groups concerned. Small runs
are read back in full.

## Does it catch real bugs?

Beside the unit tests, two bugs were planted in the store itself and run on real processes.

| Planted | Scenario | With the bug | Without |
|---|---|---|---|
| No lift above a cause | Locked clocks 20 ms apart, 200 chains a second | 772 of 1,598 links broken | none |
| No sync of the log | A power loss of every node, on tmpfs | 600 saved records lost, 354 wrong answers | none |

Random scenarios (`scenarios/draw.py`) then found faults in the gateway that no written scenario had: a
duplicate's verdict with the wrong flags, on-time records rejected as `future` while disks were slow, and a
standby that dropped late records without a verdict.

They also found two mistakes of the benchmark's own. It failed runs in which an on-time effect was rejected as
`out_of_order`, which is the rule when a later record has overtaken it. And it told the gateway how long each
record had waited by a second reading of the clock: a pause between the two readings made records seem early,
and put tracked stamps out by the length of the pause (20 ms at p99 with a stuttering gateway; 6 µs since).

## True time on several machines

Virtual machines' clocks differ by tens of milliseconds, ten times the lag being measured. Correcting the
figures afterwards would not do: a gateway whose clock is 20 ms fast seals over on-time records. Each gateway
therefore steers its own clock, and its sensors', to the readers' machine.

## Excuses that hid faults

A run with 20 million records rejected after a power loss of the nodes passed. A gateway reports its verdicts every 10 ms, and any gap of
400 ms counted as an outage, in case the machine had frozen it. But each report asks the gateway's own thread for its status. So a gateway
that stalled *itself* on a backlog wrote its own excuse, and either half of a pair could write one for both. Short pauses and restarts were
excused too, though the manual promises that they reject nothing.

Now only `late` is excused, and only when every process of the gateway was silent for nearly its grace: by an event, or because a sleep
overran while the process used no CPU.

Missed read-backs were only counted. Failing on each would fail any scenario that keeps a replica down past retention, so one replica may be
out, in a group that a fault struck, if the other two gave the records. That rule at once failed `rack-killed` at full size, with about a
thousand read-backs missed, so its check had not been whole. We blamed the retries at dead replicas, and then the length of their waits;
neither change cured it. A trace showed reads of *healthy* replicas sent in time and refused as expired a second later: they were held in the
reader, behind those for the restarting one. With a reader for each roster position 20 were missed, and none once the pace doubled for
records near expiry (one run each).

Two bugs planted in the real program now fail it: a gateway that spins for 900 ms (7,160 on-time records rejected), and a replica that refuses
every read (26 read-backs missed).

A run in which a gateway is killed still owes no verdicts at all, not just none for that time.
