# Getting past a straggler

## The problem

An ack needs every member, so one paused replica stops its group, and one stopped group stops every full picture.
Derecho stalls for the whole pause unless it lasts past a timeout of seconds: we measured 1,990 ms for a 2 s pause.
The goal was 10 ms.

## Options

1. **A view.** The other two agree on a smaller membership in one round trip, with no sync.
2. **A term.** They run the whole wedge, trim and install, with two syncs.
3. **A majority frontier.** Nobody is evicted, and any two rows deliver.

Commit e28bd9f has all three behind a switch. The runs are 6 s of Tidewater's load at 20 groups on tmpfs, with some
replica paused for 300 ms in every 600, taking turns on a 32-core virtual machine. Its host was short of CPU in the
first two rounds, and the first figure for the view is from a run in which even the median rose by half.

| Design | p99 ms | Worst answer at a pause, ms |
|---|---|---|
| View | 15.1, 4.6, 2.9 | 31.6, 6.1, 6.2 |
| Term | 8.8, 6.9, 5.5 | 14.7, 12.2, 8.8 |
| Majority | 6.4, 2.9, 2.6 | 11.4, 3.0, 2.9 |

A term costs about 3 to 6 ms more than a view even where syncs are free, and on a real disk two syncs more.

## Why the view, and why a setting too

The majority frontier is the quickest, by the time that we wait before evicting. But an instant is meant to be stable only once
*every member of the current epoch* holds it, and the view keeps that and fits the 10 ms. So the view is the default.

We first removed the majority frontier altogether, on the strength of one run on [separate machines](real-machines.md) in which it
was no better. That run was drowned in other trouble. Once that was gone we ran the two in turn on 30 machines:

| p99 ms | Runs of 20 s, while tuning | Runs of 60 s, 60ef5be |
|---|---|---|
| View | 15.5, 21.8, 14.9, 13.2, 13.0, 16.2 | 18.7, 19.5, 16.9 |
| Majority | 61.3, 10.0, 10.4, 17.8, 8.5, 8.5 | 14.4, 11.2, 24.8 |

It won six pairs of nine, and by the median run it is 11 ms against 16. It cannot help when a gateway or the reader freezes, which is
what we saw in the worst of its losses. Its p50 is about 1 ms lower in the long runs, and it is the only one that ever met 10 ms, so it is now a
setting: `dataset set NAME --frontier majority`. On 300 machines, where the readers' link was the limit, its one long run was worse.

It is not what we built the first time. Then, any two rows also gave the ack, and nobody was ever evicted. Now only the frontier
changes: an ack still needs every member, so a saved record is normally on three disks either way. The rule is safe for the reason
that a view of two is: only a term can undo what a majority holds, and every term hears from one of them. It is off during a
replacement, so that a reader need not know two rosters. The simulation draws it for a fifth of its live datasets, and switches
it in mid-run.

## How a straggler is recognised

A timeout on silence would have to be longer than the slowest sync and the gateway's batch period together. Instead a
replica is timed against its peers: once a majority holds a batch, the third has the group's *patience* to hold it too. A slow
gateway then makes nobody a straggler, and the same rule catches a pause, a slow link and a slow disk.

The clock for this is the judge's own running time. A replica that wakes from a pause finds every timer overdue, and
would otherwise evict both healthy peers.

### Three milliseconds were right only on loopback

The patience began as a constant 3 ms, and each eviction doubled the time before readmission, up to 1.3 s. On separate machines that
gave thousands of evictions a minute, and groups were on two members for 94% of the time. It also missed a replica that stops for 5 ms
in every 20. Peers hear of each other only inside the next batch, so such a stop was over before anyone had waited 3 ms for it, and the
p99 was 5.4 to 6.3 ms.

Both need a measurement, and the replicas are badly placed to make one.

| Who measures | Why not |
|---|---|
| Each replica, by pings | It gives the round trip, but not the sync or how healthy replicas differ. Ten a second would not see a stutter. |
| Each replica, by how long peers trail | The wait for the next batch is longer than what is being measured. |
| The clock in each row | Clocks differ and step, and a row may be overtaken before it is passed on. |
| The replica that stopped | It notices only if a timer was due, and never notices its own slow link. |
| **The writer** | It sends to all three at one instant and hears each ack. That costs 52 bytes a batch, and no message. |

So the writer passes on how long each ack took, and the patience is twice what a majority takes nine times in ten. That is 3 ms, the least,
on loopback, and about 4.4 ms on our machines. We had feared that a delay which is learnt would learn to wait for a stutterer. It cannot:
every figure is the *second* of the three replicas', it follows a quantile, so that the length of a stall counts for nothing, and it stops at 25 ms.

### A penalty in place of doubling

Doubling punishes the wrong thing. Every machine freezes now and then, and should be back the moment that it has caught up. What must stay out is a
replica that is late *often*. So each late ack adds 100 ms to a penalty and each stall 200, time wears it off, and only a replica that
runs up over half a second is kept out. That also evicts a stutterer whose stops are each too short.

What counts as late took three tries.

| An ack is late if it trails the majority's by | Separate machines, on two members | `stuttering-replica` at full load, 10 s, p99 ms |
|---|---|---|
| the majority's usual time | 15 to 28% | not run |
| twice that | 9%; 24% in a later, noisier sitting | 4.3, 5.3, 6.4; and 19.9 with an unrelated stall |
| what the second worst replica does once in 200 acks | 22 to 35% in that sitting; once 49% | 4.3, 4.9 |

The first row is from before we fixed the [syncs of new segments](real-machines.md#where-the-lag-went), so it overstates the difference. The second
seems to have missed most stops on a busy machine, where a gateway that is slow to read its acks adds to all three times alike. The third
measures only the spread. We kept it for that goal, though it may cost some time on three members where all machines are noisy; we had
only one run of the second rule to compare. With penalties of under a third, groups were on two members for 3 to 6% of the time with no clear change in the
p99, but such a penalty would hardly outrun a stutter of 50 stops a second.

A paused replica cost 5.1 and 4.2 ms at worst, in two runs of 10 s at full load.

## Whoever waits names the view

On 300 machines some member is far behind in a tenth of all pictures, and getting past it took the patience and four round trips: the reader gave
up on its fast path and asked again, the replicas asked each other, one changed the view, and the view went round. Groups were also on two
members for a third of the time.

The one who knows first is the one who is waiting. A collector that has two rows and not the third now sends those two the next view, and their answers
are rows of it (V5). That needed no new rule of safety, and so no new model: a replica could always adopt the next view with any majority, and now it is only
told when. A stale request is harmless because its number is no longer ahead.

Two things that we had not foreseen:

- **Rows of different epochs are never combined,** so every change of view, a readmission too, could strand a read that had one row from before it and two from
  after. With views changing several times a second, that would have been common. A replica now sends its new row to whoever had one in the last 10 ms.
- **No fixed delay is right.** We began with 0.6 ms. On real machines the third row trails the second by 0.3 ms at the median and 1.1 at the p90, so that
  would evict in one read of five. The delay now follows a quantile, so that a collector evicts in one read of 50, and came to 1.4 ms. One in five
  made no answer quicker (p99 16.1 against 15.9) and doubled the time on two members. A reader that hears 300 replicas on a crowded machine has a queue of its own,
  and at one in 50 it made 1,500 evictions in 8 s where the replicas alone made 9. It is held to one in 500.

Readmitting at once, and cutting the penalties to a third, left groups on two members for 15 to 21% of the time, which surprised us. The counters showed why: most
replicas were out for 0.1 s of 25, and a few for all of it. Those were simply a millisecond further away than their peers, and so late on every ack. An eviction costs
more than that, so an ack now counts as late only if it trails by more than a majority's usual time. That gave 2.5 to 3.3%, with the same lag.
