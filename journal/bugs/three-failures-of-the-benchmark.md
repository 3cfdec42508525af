# Three failures that were the benchmark's own

**Records with no verdict after a restart.** A restarted feed skipped records that were taken before it started but held
until after, so no gateway ever had them. It now gives them (`Feed.OneThatStartsDuringAHoldGivesAllThatWasHeld`). No check changed.

**An effect rejected though its cause was saved.** A gateway came back after its grace, and saved its last `lateness` of
records. Effects of those had been rejected meanwhile, as [the rules](../../docs/write-rules.md#causes) say. We looked for a mend in the product:

| Option | |
|---|---|
| The effect waits for the gateway | It holds the frontier past the grace, which breaks P12. |
| It waits until the frontier has passed its cause | Effects then go one at a time, a round trip each, and hundreds a second never catch up. |
| The gateway saves nothing from before its return | The effect is still rejected, and so are more on-time records. |

So the check now passes a rejection if the cause came during an outage that ended its gateway's stream. It still fails
after a shorter one (`ChainTest.StillCatchesThatAfterAShorterOutage`).

**On-time records late at a pair.** One was cut off past its grace, and the other was dead for 100 ms. What came in those
100 ms only the first had heard. A restarted standby [now waits longer](a-restarted-standby-took-over-too-soon.md), but it cannot wait a whole grace, or
its own records would be late. So for those records alone the check treats the first as a lone gateway, which is excused
only past its grace (`Outages.OneOfAPairIsALoneGatewayForWhatArrivesWhileTheOtherIsDead`).
