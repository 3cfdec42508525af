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

## What it costs

Without that hint a light dataset uses few groups: 400,000 sensors at 100 records a second took 100 of 333. That is
the cheaper arrangement for ingest. `rebalance` spreads them if the operator prefers.

Placement knows only nominal rates. A script's sensors have none, and a sensor may lie, so `rebalance` also counts two
seconds of records with an ordinary summary. Neither weighs a record by its size.
