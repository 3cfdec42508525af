# Waiting only for what can come

**The problem.** A seal was `max(reported, drained - lateness)`, with one lateness for a whole class. So one dead PMU of 200, or one GOOSE relay, put every picture 120 ms behind for good, and each lost frame did so for a moment. A real fleet always has a unit down.

## The design

The core learns two things of a sensor, through `Intake::expect`, and knows nothing of devices:

- **Its own lateness,** where zero means away. It is a column beside `reported`, and `Sensors::least_reported` takes the maximum of the two in the same vectorised pass. A gateway with no such sensor runs the old loop. A shorter lateness applies only once the backlog has drained past the moment at which it was given, so an outage makes no record late (P10).
- **From when its gaps are final.** Such a record does not wait in a line for the one before it.

`src/devices` decides both. `Absence` counts silence only in time that has been read, and in steps of at most 50 ms, so a paused gateway gives nobody up. `FrameOrder` trusts only one PMU on one unbroken TCP connection with a locked clock, and stops for good when a frame fills a gap.

**A device that returns.** With it away, the seal is past the times of its frames that are in flight. So the gateway awaits it again, lets its path's time go by, and only then sends the command to start. No frame is late. A device that sends unasked cannot be made to wait, and its first frames may be late: that is the price, and `give_up_after = "never"` declines it.

**Options.**

- *Recall a device at each attempt to connect.* One that accepts connections and sends nothing would then stall all readers every few seconds. It is recalled once, until it has been out of reach.
- *Give a device up the moment its connection breaks.* A connection that is made again at once would lose frames that 0.8.0 saved. It is awaited for its path's time.
- *A lateness for each sensor in the catalogue.* Only the gateway uses it, and it changes with each break. That would put the directory on the path of a seal.
- *Move slow devices to another class.* That remains for devices that are slow for good, and `--read-classes` keeps such a class from delaying readers that name none. The default stays "all classes", since a read must not leave sensors out unasked.

[Performance](../docs/performance.md#devices-that-are-down) has the figures.

## What remains

- The first second of a silence still costs the device's lateness. Nothing tells a dead PMU from a slow one sooner.
- A concentrator is one device, so it is away only as a whole.
- A device that stops while one gateway of its pair is down is awaited until that one is back.

## A pair gives a device up together

The audit broke P10 in both of its runs with seed 6. It keeps frames from one gateway of a pair for over a second, while the other hears them. That gateway gave the device up, and the first frame that it heard again was late, though the device had never stopped. One gateway's silence is not the device's, so a pair's default was at first `"never"`, and a dead unit cost a pair its lateness.

So the standby tells the writer which sensors it still awaits, through a replica, ten times a second, and the writer gives up only the others.

**The first such word lapsed** after a second in which the group had acked, so that a writer that was left alone would be as prompt as a lone one. The audit with seed 6 broke P10 again in the same way, and so did three of four more runs. The standby was cut off, while the writer was kept from frames that the standby heard.

**Now silence is never a word.** A word that merely stays in force has three holes of its own, so there is more to it:

| Hole | Rule |
|---|---|
| The device returns, the standby is cut off, and the writer misses the device again. The old word still says "given up". | A word counts for one absence. Hearing the device ends it. |
| A paused replica passes on a word from before this absence. | A word says through when its sender had read its sources, and counts only if the other had given the device up by then. |
| The standby has not yet followed a sensor's move, and so leaves it out. | It leaves out only sensors that it knows the writer to claim, and that it awaits in no group. |

The writer answers with its own word. So a takeover keeps what they agreed, and the standby no longer waits a whole grace before it takes over on account of a dead device, which the simulator showed on its first day with silent devices.

**The proof.** The simulator's gateways now run the product's `Absence`, and its devices fall silent for either gateway or both. The checker excuses a late frame only if all the site's gateways had the device away at one moment.
It catches a gateway that gives up alone at the first seed. It missed a word that outlasts its absence, until a returning device's first frames were made slow; now it takes 70 seeds. It has not caught a word from before the absence, which only a unit test shows.
The audit with seed 6 passed both runs that it finished. Two more, side by side on four shared cores, starved in a backup and were stopped.

| One PMU of 200, behind a pair; p50 and p99 in ms, one run each | Before | Now |
|---|---|---|
| Healthy | 13.7, 20.9 | 11.5, 16.1 |
| Silent | 122.5, 125.7 | 11.6, 19.0 |
| Disconnected | 122.5, 129.7 | 10.6, 17.7 |

A frame that only the standby hears is late, and the two dial a returning device separately. Of 14 returns, 9 had 1 to 3 late frames before. Now 1 had one, and 2 had 48: most likely the device came back between the two gateways' dials, which are a second apart. We did not trace those.

| Option | Why not |
|---|---|
| The standby lists what it has given up, which is mostly nothing | A standby that started after a unit died has never heard of it, and would keep it awaited for good. Runs of ids are as short. |
| The standby lists the sensors whose records it has had to log | That comes a lateness too late for a connection that breaks, and later still for a tracked clock. |
| The word lapses after a minute, and not a second | The audit would pass, and a cut of over a minute would still make a frame late. |
| A gateway alone gives up a device whose TCP connection is down, since it recalls that one before it asks | Some devices send as soon as they are connected. It would be the next step for a pair that is left alone. |
