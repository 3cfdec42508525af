# The records that a pushed-back caller had kept were late

**How it showed.** In an outage a script's buffer fills, and `append` waits while the caller keeps its on-time readings. Once there was room, the gateway emptied its inbox
before the caller had woken, and sealed the present. What the caller then handed on was `late` (P10). [The first report](a-script-sealed-what-its-caller-kept.md) has the history.

**Cause.** An empty inbox was taken to mean that everything had been read.

| Option | Result |
|---|---|
| Hold the seal for `lateness` after the push-back ends | Too short. The default is 2 ms, and a caller needs longer to wake, and far longer to hand on a whole outage's readings. |
| Hold it for as long as the push-back lasted | Every reader would wait twice for each outage. |
| Hold it for `lateness` and 100 ms, and again after each record that only the hold saves | Chosen. The total is bounded by the length of the push-back, or a caller whose records are always overdue would stop the frontier for good. |

It applies to a script's sources, and to `append` in any gateway. A hold begins only if records were waiting in the source, so a gateway that reads only devices never has one.

**Tests.** `PushedBackCaller.*` and `BackfillingScript.SavesAKeptRecordThoughItsInboxIsEmptiedFirst`.

**Cost.** After its buffer has been full, a writer holds its groups' frontiers for 100 ms and `lateness` more.

**What no rule can do.** The gateway cannot see what a caller keeps. One that rests for longer than that before it goes on, or that catches up more slowly than twice the pace of its readings, still has records `late`.
