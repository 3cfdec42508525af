# A time is good only if an independent clock bears it out

## The problem

Five bugs stored a record at a false time with no mark. In each, the gateway chose between two histories that it could not tell apart, or took its own word for evidence.

| Case | In 0.8.0 | Now |
|---|---|---|
| The gateway's clock is off by whole seconds. | Samples took their second from it and then voted for it. At -1 s, 52,120 of 14 s of samples were saved a second early. | 55,686 saved, all right |
| A queue rests whole seconds behind. | 4,671 samples good in the wrong second | They wait, and all are right. |
| A slow twin network shares the interface. | Its copies were good in the wrong second. | They are dropped, or fill the other's losses. |
| A gateway and its devices are equally fast. | 2,000 of 2,000 frames saved at false times | Saved, and `in_doubt` |
| Frames of an unconfirmed run wait through a reboot. | Judged by that run's clock, unmarked | The same, and `in_doubt` |

## The samples' vote

| Option | Outcome |
|---|---|
| Samples have no vote. | Tried in the triage: right at -1, +1 and +37 s, but about 170 first samples were logged in the wrong second. By reasoning, nodes that are 0.7 s slow would then move a right gateway, and every sample would be a second early, unmarked. |
| They vote with the nodes' second and their own fraction, unless the fraction fits the gateway's clock far better. | Kept. With nodes 0.7 s slow, 19,192 samples were saved, all right. The first 561 were logged a second early, in a span in doubt. |

## The first samples

| Option | Outcome |
|---|---|
| Hold them in their stream until the clock is confirmed | Not built. The gateway asks the nodes only once it has a sensor, and only records on a route hold the seal and show their delay. |
| Hold them on their route, and choose the second as they are offered | Kept. At errors of -1.3, -0.7, -0.3, +0.5, +1 and +37 s, no sample was in a wrong second, in either view. |
| Hold them through a whole outage | Not built. Routes have 256 MB, and the spool has gigabytes. After 2 s they go on, and are in doubt if the clock proves wrong. |

Every bit of an offer's flags is taken. So such a record is known by a reserved ticket, which the spool already keeps.

## Queues

A count with no break now proves nothing until the stream has been steady for 8 s. A queue may rest for longer, or after a real loss. But once it drains, the unbroken count runs into the next second, and the span since the stream was believed is put in doubt.

**Cost.** After an outage of whole seconds, to within 2 ms, 8 s of samples go to the late log. That is one outage in 250, if their lengths are random.

## Two networks on one interface

Knowing a copy by its values [was turned down before](bugs/a-stalled-twin-network-gave-false-times.md), since a steady signal repeats each second. That does not matter if only samples that are out of order are looked up.
Marking every such sample `bad_data` would have been shorter, but a twin that is 40 ms behind would then log each copy as a conflict.

The first version judged strays only while the stream was prompt. When the quick network came back from 1.5 s of silence, the two streams were mixed, and in one case 89,330 samples were misplaced. A known slow path is now followed at all times.

**Cost.** 128 KiB for each stream of 4,000 samples a second, and one store for each sample.

## Spans in doubt

A dispute with the nodes has no known end, and each change of a tag is a change of the catalogue. So the span's end is written ahead, by as long as the dispute has lasted. A dispute of ten seconds takes fewer than eight changes.
Slow nodes put sound frames in doubt, and so does a step of every clock until the ceiling has followed. No record is rejected for it.

## What is left

- A path that is over 0.5 s slow from the start, or a queue that never drains, still gives the wrong second.
- If two nodes of a group are wrong by whole seconds, the gateway follows them, and so do samples without `refrTm`. `status` then names the gateway's wall clock.
- A gateway that is a second ahead of its nodes may have its stream closed at each grace. Its frames are then in the late log, and in doubt.
- An import of a spool marks samples whose clock it can show to be wrong. In another boot it can only name them.
