# 132 kV was stored as 66 V

**How it showed.** A PMU sent floats, with a factor of 2000 that only its CFG-3 stated. Given only an address, the gateway asked for the CFG-2, and nothing said so.

**Why it was off.** The standard lets a device lack a CFG-3. Such a device may ignore the request, answer with nonsense, or hang up.

| Option | Outcome |
|---|---|
| Ask for the CFG-3 first, and take the CFG-2's answer as proof that none is coming | It needs no wait, but a lost datagram or a slow answer gives wrong values. A device that hangs up gives no configuration at all. |
| Do not start the data until it is known | No frame is late, but a restart has a gap, and a gateway that is stopped early has heard nothing. |
| Hold every device's frames for 2 s | Built first. At first contact 100 frames of an ordinary device were late, where a test allows 20. |
| Ask for the CFG-2, then the CFG-3, and wait for as long as one is likely to matter | Chosen: 2 s with floats or analogs, and 150 ms with only integer phasors. The spool remembers a device that lacks it. |

**What went wrong on the way.** The check that follows a connection's first frame waited with the held frames, so a change just after the first answer dropped 51 of them. It is now made at once.
A stop during the wait left frames that only a run with the same device could read, so a stop now sees the wait out.

**Sensors that 0.6.0 recorded.** A CFG-3 has longer names, which would have split every such sensor. So a PMU also carries its description by CFG-2 where the values
are the same, and goes on in a sensor that fits that. Where the values differ, the old ones were wrong, and the new ones get a sensor or a tag of their own.

**Cost.** A device with floats or analogs that ignores the request has its first 2 s in the late log, once. Each change of configuration waits for one more answer, or 40 ms.
A CFG-3 that comes after the wait still prevails, but the frames before it were read by the CFG-2.

**Tests.** `tests/system/test_config3.py`, with fourteen ways of taking the request, and `Changes.FramesThatAwaitACfg3OutlastAHangUp`.
