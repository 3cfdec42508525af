# Dialling ahead

## The problem

Once [terms were rare](a-pause-is-no-death.md), the last seal of a picture on 300 machines still came at 13 to 23 ms, where the floor's last gateway wakes at 2. We expected stalled gateways. But in 83% and 93% of the pictures of two runs, the last gateway was sending batches all along, with a seal that stood still: an effect was waiting for its cause. An earlier study had found no cost of chains at this size, because terms hid it.

Those waits had two humps, at 6 to 15 ms and at 24 to 42. The second was half of them in one run, and a sixth in a run just after it.

An effect's gateway asks the three replicas of its cause's group, and dialled them only then. With 100 gateways and 300 nodes, most questions were first contacts. Each costs two round trips before the question leaves. These machines' tunnels also forget a peer after half a minute, which is the second hump. A real network has less of that, but has TLS, and causes that are far rarer.

## The options

| Option | Against it |
|---|---|
| Ask through the gateway's own replicas, or a collector | A further hop each way, and nodes of different groups are strangers too. |
| Dial every node after the first effect | The first effect of a run may be the fault that it was installed for. |
| **Dial every node at the start** | A connection for each gateway and node. |

Each gateway is a client of the directory's nodes already, so no node gets more clients than those have. Dials go 10 ms apart in a random order, at most three at a time, and are tried again every 10 s. Scripts and the `gateway` command do not dial ahead: the one is short-lived, and the other has no causes.

## What it gains

The median on 300 machines, in ms, in turn. "Cold" is after 40 s in which nothing was sent.

| | Warm | Cold |
|---|---|---|
| Before | 23, 20.8 | 38.5 |
| Dialling ahead | 20.4, 19.3 | 22 |

On one machine it gains nothing, since every gateway soon knows every node.
