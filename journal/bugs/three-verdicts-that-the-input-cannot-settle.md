# Three verdicts that a gateway's input cannot settle

Independent tests of the gateway found each of these. The first is now marked, and the others are not fixed.

## A gateway and its devices are equally fast

**How it shows.** Both are 300 ms ahead of the nodes. They outvote them, and the frames are saved at their false times.

**What was tried.** A rule that sensors never outvote the nodes by over 100 ms, unless the wall clock has stepped with them. It is three lines in `OwnClock::weigh_sensors`.
With it `FastGatewayWithOneFastDevice` passes, and so do 129 other unit tests of clocks.

**Why it was not kept.** No process can see a shift of all clocks together. So this is, message for message, the case of sound devices and a sound gateway beside nodes that are 300 ms slow.
There the rule makes every frame of every such gateway `future`, which no view shows, for as long as the nodes are wrong. Nodes with no time service are far likelier than satellite clocks that are wrong just as their gateway is.

**What was done.** The frames are saved, and [their span is in doubt](../a-time-needs-an-independent-clock.md).

## One of a pair hears a frame early, and the other when it is due

The frame is listed as `future`, and is saved too. The second gateway has the same bytes, at the same moment, as if the device had sent a true frame with the same values, as a steady one does.
A rule that refused it would drop those true frames. Nothing was built, and `FrameThatOneOfAPairHearsEarly` is expected to fail.

## A device with no CFG-3 is already sending

Its first 2 s of frames go to the late log, once. Until the wait ends, it cannot be told from a device whose CFG-3 is slow and has other scales.
Reading the frames sooner risks wrong values. Its sensor, and so its group, are not known yet, so holding the frontier would mean stopping every picture of the dataset for 2 s at each such device. Nothing was built, and the audit still grants it.
