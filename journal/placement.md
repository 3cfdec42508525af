# Placing sensors

## The problem

Each pair of a gateway and a group is a stream, and costs a batch every millisecond on three nodes, whether or not it
carries records. Hashing 40,000 sensors over 100 groups from 20 gateways would make 2,000 streams, where 100 will do.
So a gateway's sensors should fill one group before they begin another. But gateways register one at a time, and the
first cannot know how many will follow.

## Options

Counts are from `tests/unit/directory/placement_test.cpp`. The last column is a cluster loaded to five times the
default, with 40 writers of 500 sensors on 10 groups.

| Fill a group up to | Tidewater | Overloaded |
|---|---|---|
| An even share of the load so far | About 2,000 streams, by argument: every writer is spread over every group | About 400 |
| 400,000 records a second, raised by a quarter whenever the total no longer fits | 100 | 144 |
| 400,000 records a second above the lightest group | 100 | At most 100, with the heaviest group within 30% of the mean |

We built the second first, expecting steps to be enough. They were not: as the level rises, the room left in each group
is a sliver, and a writer takes several slivers. The third has no steps and is less code.

A caller that knows the dataset's total rate, as the simulator does, passes it, and the level is then the exact even
share. With gateways as uneven as Zipf's law, that gave at most 120 streams for 100 groups, and loads within 1%.

## A group that is added

`growth` stalled for up to 2.5 s on a slower machine, and sharing the [catalogue](many-sensors.md) cured only the stall at the event.
What was left came later, and its worst answers were nearly equal, which means a backlog and not a pause. An even `rebalance` takes four
sensors from each of 100 groups, so the new group had a stream from every gateway, and its nodes used over three times the CPU that they do now.

Now, when no group is more than a tenth above the mean, a few neighbours give a tenth each. At 60 groups on that machine, on a quiet
host, the longest stall fell from 54, 56 and 48 ms (35a9035) to 7.9, 7.6 and 6.9 ms (74b7dcc), and the p99 from about 45 ms to 7.
We did not see the new plan on a host as busy as the one that gave the stalls of seconds.

## A group that is left empty

200 PMUs are a thirtieth of one group's load, so they all went to one. The other group had only its clock stream, which must wait out the whole
`lateness`, and every picture took 193 ms where the PMUs' own group was done in 80.

An empty group could follow the clock instead, but then the first records of its first sensor would be late. Spreading every writer would give
Tidewater's first gateway 100 streams. So a group with no steady sensor gets a share only while the `lateness` is above the default and the whole
dataset is lighter than one group. The same pictures now take 88 ms. With fewer steady sensors than groups, some must still wait, and `status` names them.

## Many light gateways

A new writer goes to the lightest group. Beside full groups, one empty group therefore took every light gateway: 400 of them are only 240,000 records a second, and a group holds about 100.
So each gateway now counts as 4,000 records a second, a hundredth of a full group. In the unit test, 150 gateways beside a half-full group all went to the other, and now at most 100 do.

The catalogue has no list of writers, and the groups' live streams would miss a gateway that has registered and not yet started. The `gateway` command tags each of its sensors with its name, so we count those tags.
Writers that use the library are not counted, `rebalance` still goes by records alone, and placement never adds a group.

## What it costs

Without that hint a light dataset uses few groups: 400,000 sensors at 100 records a second took 100 of 333. That is
the cheaper arrangement for ingest. `rebalance` spreads them if the operator prefers.

Placement knows only nominal rates. A script's sensors have none, and a sensor may lie, so `rebalance` also counts two
seconds of records with an ordinary summary. Neither weighs a record by its size.
