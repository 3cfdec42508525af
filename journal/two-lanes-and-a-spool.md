# Two lanes and a spool

## The problem

On tidy traffic a picture took 5 ms. When one late record in ten came twice it took 200, and a gateway that came back from an
outage could stop all reads for good. Each fix in [waiting for a cause](waiting-for-a-cause.md) and
[standby gateways](standby-gateways.md) had opened another case, for two reasons. Every record took one path, so whatever was slow
about one of them held the seal. And doubts were settled by time: 250 ms, 1 s, 5 ms, turns. A stricter simulator failed 313 of
1,000 seeds that struck only gateways.

So we replaced the design. A **door** sorts each record with no message. What could be newly saved goes to the **live lane**.
The rest goes to the **late lane**, for which nobody waits. Whatever is not judged yet is kept in parcels, which a **spool** can take.

| Four groups, one run each | Before: p99, longest stall (ms) | After |
|---|---|---|
| Some sensors are late | 27, 27 | 26, 28 |
| And some of those records come twice | 359, 385 | 26, 31 |
| And some causes are late | 371, 395 | 41, 45 |
| A gateway is killed | 642, 719 | 411, 492 |
| It is cut off for 8 s, with chains | 1,001, 4,395; 138,825 on-time records rejected | 384, 524; none |

The two columns are from different machines, and the second was shared.

## Choices

**A trickle of late records stays in the live batch.** The plan was to send every late record by side stream. But two gateways
may correct one clock differently, so a successor could save a key while its `late` entry was still on its way. In the live batch
the entry is atomic with the claim, and needs no batch of its own. It takes up to 32 kB of each. A side stream takes the rest, and
logs a corrected or untimed record only once the frontier is twice `correction_max` past it. A script has no side stream.

**The frontier, not the gateway's own seal, allows a side entry.** We first reasoned that an acked seal was enough. It is not: a
successor's floor is the least seal of *all* the group's streams.

**The door's memory stands in for most look-ups.** When the present resumes after an outage, each sensor's count jumps, and the door
remembers the hole. Keys in it are surely new, so 120 million of them are logged with no question to a replica.

**A doubtful key that could still be saved is looked up with the seal held.** The alternative was to load every rejected key above
the floor at a takeover. Such keys are rare: a straggler across a takeover, or a lower session. They are on time, so they may hold it.

**Untimed records get parcels of their own.** They are never late, so their parcels must be judged before the present. Mixed in,
one untimed sensor would have made a whole minute's backlog be read first.

**The spool is written behind, not ahead.** A copy of every arrival would have cost the quick path a copy. Instead a review every
50 ms writes what is 100 ms old, wherever it waits. Nothing is removed from a file. A file goes when no record that arrived before
its last write is pending, so a restart offers some records again, and the late lane drops them by their keys.

**A question carries its effect's age, not a time.** The writer adds `lateness` by its own clock, so no two clocks need agree. The
answer names the effect that it is for: without that, a verdict of "absent" that came by a second replica was applied to a later
effect, for which the cause was still on time.

**Chains travel in the answers.** A writer that holds a cause names the effect that it waits behind, and what that one was last told.
An effect that finds itself in its own chain, as its greatest key, gives way. Passing on only the greatest key would have been
smaller, but a key that has left can then circle for ever.

**A full gateway reads on only for the oldest line.** If it read on for every question, two gateways would pull each other forward
through a whole outage, a parcel at a time, and memory would grow with it.

**An archive has no class of its own.** It shares streams, claims, drafts, look-ups and causes, and differs in a dozen conditions.
We judged that a second class would repeat more than it removed, and did not build it to find out. [It has one now](one-verdict.md#an-archives-writer).

## What we got wrong

| We thought | But | Now |
|---|---|---|
| A record after a gap should always wait for it | A device's first frame follows a gap from zero. With a `lateness` of 5 s it waited unacked through a takeover, and was late. | A session's first record does not wait, nor does any once the input has ended. |
| That wait should end `lateness` after the record's time | A clock 80 ms ahead held its sensor's later records, and the seal | It ends by the arrival, if that is sooner. |
| Waiting for gaps would cost little | Half of `real-paths` is overtaken. Its gateway went from 0.59 cores to 0.83. | The window stays open while they wait: 0.69. That is still more than before. |
| A writer that delivers, and does not answer, must be an old one | A lagging link does just that | A stream says whether its writer answers. |
| A standby may log an untimed record once the frontier is well past it | A new writer starts with a floor past it, and then saves it | The frontier must have passed that floor too. |
| Then two entries for it are too rare to matter | One seed in 2,000 sent the writer its copy 300 ms later | The standby waits 4 s, and the writer looks up a key that it has skipped. That is a timeout, and [has since been replaced](one-verdict.md#an-untimed-record-of-a-pair). |
| A standby can simply stop asking to open | Its request waited at the replicas, and opened a stream that nobody wrote | It withdraws the request. |
| A standby need take over only from silence | After one 10 ms hiccup, a gateway that lacked a device kept the group for good, and all that device's records were late | A standby that has all the writer's sensors, and hears another on time, takes over. |
| A takeover is cheap | It starts both gateways' look-ups again. On an overloaded machine a pair swapped every 2 s, and its backlog did not drain. | One that took over lately and has an old backlog waits longer. A look-up that outlives its stream would be better. |
| A lost resend is rare enough to wait 60 ms for | It follows every short cut | A replica answers a numbered poll with what it lacks. |

A gateway that can send but not hear used to hold the frontier for good, once an effect waited. It now falls silent, but
only once its seal stands. Our first rule silenced it at once, which closed streams that were still delivering.
One that has also lost a batch still holds the frontier until it hears again or fills its window. We tried having its polls say that it
is deaf, so that replicas count it as silent. On 2,500 seeds that mended two, and failed seven others by closing streams, so we took it out.

## What it cost

We meant the gateway to end smaller than its 6,600 lines. It has about 8,800. The spool and its queues are 800 of those, side
streams and the late lane 800, and clocks grew by 170. Blind spots, turns, margins and the window's ring are gone, but evidence
took more code than timeouts had.
