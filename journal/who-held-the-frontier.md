# Who held the frontier

**The problem.** `status` showed one moment, and a scrape one lag in 15 s. Neither could explain a p99, or a stall of a minute ago.

## The design

Each `Append` may carry a reason from [the list of holds](one-list-of-holds.md) and a sensor. It is outside the batch, so it is neither stored nor hashed. A gateway looks for its slowest sensor at most every 4 ms, and only while its seal is over 5 ms behind.

Each replica samples its lag every 9.73 ms, which no usual rate keeps step with. It sets no timer: the frontier stands still between turns, so a turn takes the samples that have fallen due. A sample goes to whichever is the larger part of the lag: the stream with the least seal, or the replica that has yet to hold it. A frontier that stands still beneath the least seal is always a replica's, since a gateway that gets no acks stops sealing.

There are 120 slices of a second and 120 of half a minute. Past 64 holders in a slice, the sensors that held least are folded into their gateways, so a culprit that comes late is still named.

`status --why` asks every replica, and takes for each group the view with the least mean lag among those that watched nearly all of the span. A frontier is final whoever knows it, so a replica that was itself behind has too dark a view. It needs no majority.

**Options.**

- *Keep it in the gateway.* A dead gateway or a slow replica would then have no witness.
- *Keep it in the directory,* beside the laggard reports. It is down in just the outages that need explaining.
- *A sample for each move of the frontier.* A stall of 5 s would be one sample among thousands. Readers meet the lag by time, so samples go by time.

**Sensors that report in step** are all the last. If most have reported just as far as the slowest, the gateway is named, and not whichever sensor has the lowest index.
