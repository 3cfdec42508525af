# Keeping every frame

`gateway` lost frames in four unrelated ways, none of them counted.

| Loss | Size | Cause |
|---|---|---|
| At each start | 1 s; 4.2 s with a device down; 56 s for a device that sends unasked | Frames were measured, and then dropped. |
| When the wall clock stepped back | The size of the step | Arrivals were compared with the wall time of admission. |
| In a pause | 350 frames `future` in 300 pauses | The clock was read, the process stopped, and the same turn then read newer frames. |
| In a change of configuration | All between two quick changes; and everyone stalled for 500 ms | Raw frames waited for a whole device, and only for its latest configuration. |

Each is a record that cannot be offered *yet*. So each PMU now has one queue, its route, and a record either goes straight through or waits
there in order.

## Frames or records

Holding raw frames is smaller, and they could be saved as a capture that `import` reads. But a frame belongs to a device, so one PMU
that waits for the directory holds up the other hundred in its concentrator, and a second change of configuration orphans the first's frames.
Decoded records have neither fault, and one refused PMU no longer refuses its neighbours.

## Admitting on the first frame

Keeping the measured second would have put a second of every start in the late log. So a PMU is admitted on its first frame, and `lateness` is fitted
twice: roughly at once, and again after the second. The worry was keys. Counting reports is safe only for even stamps, which one frame does not
show. But a device cannot give two frames one number without an uneven stamp between them, so the route goes back to waiting at the first uneven
stamp of its first second, and nothing is lost.

## Who has a sensor

Letting one bad device stop only itself opened a new hole. Two devices with one station used to stop the gateway. Now the first to answer
would get the sensor, and after a restart that may be the other: two substations in one history. The file's order cannot settle it without waiting
for devices that may be down. So a sensor has a tag that names its device. The same tag lets it keep its PMU through a swap of names, and tells a
restarted gateway which host used to send to a port.

Recording the second device under a made-up name would lose less. We refuse it and count its records, because it is usually the same PMU reached twice.

## The wall clock

The kernel stamps packets by the wall clock. Only their age is used now, held between the last read and this one, and added to the gateway's
own clock. Each reading of that clock is checked against the one before, since a pause just after it would make a whole turn's arrivals seem early.
