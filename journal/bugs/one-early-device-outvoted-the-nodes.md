# One early device kept a fast gateway's clock

**How it showed.** A gateway's machine was 150 ms fast, and the nodes had set its clock right. One of its six devices then sent a frame that was 200 ms early. The gateway went back to its wall clock, and saved that device's early frames from then on.

**Cause.** The sensors' vote was the earliest time that any of them had shown, since a delay can only make a sensor seem slow. So one sensor spoke for all, and with the wall clock it made two against the nodes.

**Fix.** The earliest still speaks for all while it is within 50 ms of the nodes. Further ahead, it counts only if most of the sensors that were heard in the last 2 s are ahead too (`sensor_votes.h`).
A sensor that jumps forward votes as it did before for a minute, unless the wall clock jumped with it. The first sensor to side with the wall clock waits 80 ms for the others.

**Tests.** `FastGateway.*`.

| Considered | Why not |
|---|---|
| Sensors never outvote the nodes by over 50 ms | Nodes with no time service drift that far in an hour, and every sound frame would soon be `future`. |
| Ask for two sensors | The same, for a gateway with one device. And one concentrator is many sensors. |
| Go by each sensor's least recent offset | One delayed frame would take a sound sensor's vote away. |

**Wrong guesses.** We first compared the sensors with the most that the nodes' clocks could be. A gateway that is ahead has its batches held, which loosens that bound until nothing seems ahead of it.
We also first gave the outvoted sensors no vote at all, and the clock then stopped 16 ms short, since the nodes alone do not correct less than 50 ms.

**Cost.** A gateway whose clock is over 50 ms ahead of the nodes may start 80 ms later.

**What is left.** If a gateway's only device, or most of them, is as early as the gateway from its first frame on, they outvote the nodes. That is exactly what nodes with slow clocks look like.
