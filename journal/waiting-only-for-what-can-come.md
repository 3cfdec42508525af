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
- The simulator does not call `expect`. Unit tests on its rig do, and so does `bench`'s event `silence`.

## A pair gives a device up together

The audit broke P10 in both of its runs with seed 6. It keeps frames from one gateway of a pair for over a second, while the other hears them. That gateway gave the device up, and the first frame that it heard again was late, though the device had never stopped. One gateway's silence is not the device's, so a pair's default was at first `"never"`, and a dead unit cost a pair its lateness.

Now the standby tells the writer which sensors it still awaits, through a replica, ten times a second. The writer gives up only the others. The word lapses after a second in which the group has acked, so neither an outage nor a pause ends it, and a writer that is left alone is as prompt as a lone one.

**That was the default for an hour, and is not now.** The audit with seed 6 broke P10 again in the same way: one frame of every PMU was late. So did three of four more runs. The standby was cut off, so its word lapsed, while the writer was kept from frames that the standby heard.
So a pair gives devices up only if the operator asks. A word that never lapses would close that hole, and is what we would try next.

| Option | Why not |
|---|---|
| The standby lists what it has given up, which is mostly nothing | A standby that started after a unit died has never heard of it, and would keep it awaited for good. Runs of ids are as short. |
| The standby lists the sensors whose records it has had to log | That comes a lateness too late for a connection that breaks, and later still for a tracked clock. |
