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
share. With gateways as uneven as Zipf's law, that alone gave at most 120 streams for 100 groups, and loads within 1%.

## Whole groups for a large gateway

An exact share ends nearly every gateway in the middle of a group. So `real-fleet` had 139 streams on 100 groups, and a group with two writers takes twice the batches.
Its gateways have from 1.8 to 5.6 groups' load, and the directory sees them one at a time. We tried each rule on a model with divisible loads, in the scenario's order and in 100 random ones.

| A gateway of about a group's load or more takes | Streams | Busiest and lightest, over the mean | Worst random order |
|---|---|---|---|
| Exact shares, as before | 139 | 1.00, 1.00 | 139 |
| The nearest number of vacant groups, with none above 1.25 of the mean | 100 | 1.25, 0.61 | 103 |
| The same, rounded by ratio | 100 | 1.25, 0.61 | 105 |
| The same, rounded up from 0.4 | 100 | 1.25, 0.85 | 106 |
| The nearest number, with none above 1.2 | 102 | 1.20, 0.81 | 106 |
| **The nearest number, with none above 1.225** | **100** | **1.22, 0.83** | **103** |

The number is nearest to the load that the vacant groups must still take, so one gateway's rounding is made up for by the next, and the last leaves none empty.
The limit is the square root of 1.5: a gateway of 2.45 shares is that far off on two groups and on three, and no larger one fits worse.
The prototype that suggested this rounded the running total, and had no limit. By argument it could give a gateway of 2.9 shares two groups, so we did not build it.

Where too few groups are vacant, a gateway takes the fewest light ones that keep within the limit. That is not always a gain: 77 equal gateways of 1.3 shares get 181 streams in the model, where they had 176. 59 get 145 for 158, and 83 get 100 for 182.

A long list of sensors goes in requests of 256 kB. Each now says how much load came before it and comes after, and the directory goes on from the group that was filled last.
The real fleet got the same 100 streams, and loads from 0.83 to 1.22, in requests of 400, 900, 1,100, 1,700 and 5,000 sensors. A directory of 0.8.0 ignores the two fields.

Two groups and two gateways of `real-fleet`'s traffic, old and new at the same time on the same three cores of a crowded machine:

| | Three streams | Two streams |
|---|---|---|
| ns a record | 1,193, 1,177, 1,185, 1,164 | 998, 989, 995, 972 |
| A node's messages a second | 1,533, 1,566, 1,542, 1,554 | 917, 919, 920, 926 |
| p99 of the lag, ms | 4.3, 4.2, 4.1, 4.3 | 4.3, 4.1, 4.1, 4.5 |

That is 0.84 of the CPU, from 1.5 writers a group. The full fleet had 1.39, so it should gain less. The busier group had only 1.10 of the mean here, so this does not show what 1.22 does to the tail on separate machines.
The `gateway` command gives no total rate. It already began each gateway in the lightest group, and gains nothing.

`rebalance` would have undone all this, since it evened loads to a tenth. A wider tolerance for everyone would leave one writer's two groups at 1.29 and 0.71 for no reason.
So it asks the groups for their streams, and spares only a group with at most one writer, in a class that does not have exactly one, while its load is from 0.5 to 1.3 of the mean.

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
