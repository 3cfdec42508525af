# A script that is full of late records held every picture

**How it shows.** One `append_many` of 2.4 million late rows stalled reads of other sensors for 3 s, or for 8 s in a group that had a rival slot.

**Who found it.** A tester.

**Cause.** A source that cannot be emptied holds the seal where it last was empty. The rows come faster than they are logged, so once the buffer is full the inbox is never empty, until the call ends.
We had blamed the rival. Its look-ups only slow the logging, so that the buffer is full for longer.

**A fix that was undone.** While late records filled most of the buffer, the seal followed the oldest record that the inbox had been given. The worst read fell from 8 s to 1.3 s.
But a tester found that old rows pile up in an outage too. A caller that was pushed back meanwhile kept its on-time readings, and 200 of those were then `late`, which is worse than a stall (P10).
[A second change](a-late-retry-passed-a-backlog.md) had the same effect, so this one's share was not measured by itself. With both gone it is as in the last release: one run of six has such records,
if the inbox is emptied before the caller has handed on what it kept.
The gateway cannot see what its caller keeps. Telling an outage by a spell with no acks would miss storage that is only slow, so we did not try that.

**There were three causes.**

| The seal was held by | Now |
|---|---|
| An inbox that could not be emptied, whatever was in it | The inbox knows the latest time in each of its two parcels and in each blocked call. A script's seal waits only for those that may have an on-time record. |
| The wait of 100 ms for what a caller had kept, after any full turn | It applies only if a caller really found no room, and records had waited 20 ms for storage since the buffer last had room to spare. That also catches storage that is only slow. The simulator's seeds 3107617317 and 6200020 were described as this: a buffer of 64 kB, and a source that blocks nobody. They replay only on their own builds, but with every site made such a script, one seed of 500 showed the same hold. |
| A backlog, even in a buffer of 1 GB. Late records filled the script's window of 1 MB, so new ones went unjudged into the backlog, which holds the seal. | Late records fill only half of the window. |

**What it costs.** A caller that is throttled by its own old rows, on prompt storage, no longer stops the frontier for the readings that it keeps meanwhile, so they may be `late`.
A program's own `Source` gets no wait of 100 ms in a script, just as it gets none in a gateway with a slot. It can see its own callers, and says `backlog` for them.

**What cannot be mended.** A `Source` says only that it has more. `Pressure.ABurstOfLateRecordsThatIsSlowToReadHoldsNoSeal` and `Pressure.AnOnTimeRecordBehindABurstOfLateOnesIsSaved` give the gateway the same input for 25 ms.
The first demands a seal that makes the second's record late, so no gateway can pass both.

**Tests.** The three of `FullScript`, and two of `GatewayInbox`.
