# A change of class ended the gap of a relay whose gateway was away

**Who found it.** An independent test of the core.

**How it showed.** While a gateway was stopped, `sensors --move-to-class` ended its relay's gap, and the warning of `status`. So did one old line through `write`. A later trip was missed with no sign.

**Cause.** Any claim ended a silence, and a script that ends begins none. The command moves a sensor by claiming it as a script.

**Fix.** The config tells a script which of its claims ended a silence. When it lets go, it names those of which it has saved nothing, and their silence begins again, in whichever group it has moved them to.

| Not taken | Why |
|---|---|
| Only a named gateway ends a named gateway's silence | A sensor that passes to scripts for good would have a gap for ever. |
| Begin the new silence where the old one ended | An answer about the time between would change, and a bundle of it would no longer verify. |

**Tests.** `ScriptWhileTheGatewayIsAway.*`, `test_a_change_of_class_does_not_end_the_gap`.

**Cost.** A config lists those sensors once more while the script has them.

**What is left.** The time for which the script has the sensor, usually a second or less, is not listed. A script or node of 0.7.0 ends the silence as before.
A change of class [still ended it](a-slow-change-of-class-ended-a-gap.md) if the old group was slow.
