# Hearing Sampled Values and GOOSE

**The problem.** Merging units send up to a million Ethernet frames a second between them, with no connection, no configuration frame and no second in their times.

## Counts

| Option | Outcome |
|---|---|
| Store float64, as for PMUs | 80 bytes of values a record in place of 48, and sine waves of doubles compress badly. |
| Put the scale in each layout | Every node, block and digest would have to know of it. |
| Put it in the catalogue, and convert in each printer | Six front ends and the exporters would each need it, and one that forgot would print counts as amperes. |
| Put it in the catalogue, and convert in the reader | Chosen. A read gives float64 records and a catalogue to match. A threshold is turned into counts by bisection, so nodes still skip blocks and the result is exact. |

`9 * 0.001` is not `0.009`, so a scale whose inverse is whole divides.

## Reading the interface

libpcap was the first choice. But the static program stubs out its D-Bus support with `abort`, and `pcap_create` calls that. It also does not say whether the kernel holds
frames in a block that it has not handed over, which the seal must know. The ring itself is 100 lines.

| Load, on three cores shared with the sender, three nodes and other work | The whole gateway's CPU for each sample | Dropped |
|---|---|---|
| 200 units at 4,800 a second, 8 samples in a frame | 319 ns | 0 |
| 40 units, 1 in a frame | 689 ns | 0 |

Each is one run. Sending a frame over a veth pair costs the sender 2.4 us, so 200 units with one sample in a frame need three cores for the sender alone.
The first simulator fell seconds behind there, and the gateway put its samples in the wrong seconds. It now skips what is 300 ms overdue.

## What a stream is

| Option | Outcome |
|---|---|
| Its svID | Two units with a factory name would be mixed in one sensor. |
| Its svID, comparing the values of a second sender | Two idle units are equal until the fault. |
| Its svID, sender, APPID, confRev and size | Chosen. A replaced device gets `NAME~2`, which an operator can rename. A capture has hindsight, so there equal copies are joined. |

## GOOSE

Recording every repeat would make each gateway of a pair log the other's as late. Recording only changes loses the state whenever the change is late, as the first always is.
A fixed bound on a change's age was not enough either: a fresh change can be late because its sensor is new. So an observation also follows any rejection of the latest record.

**Cost.** One bad quality marks the whole record as `bad_data`. A unit with no clock whose second drifts 0.6 s from the gateway's has its times jump by a second.
