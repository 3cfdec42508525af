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

**The second fix.** That still left out the time for which the script had the sensor. And a script that finished within a round trip of the close of the dead gateway's stream never heard that it had ended a silence, so it named nobody. Now a script's claim turns the silence into one that goes on `until_record`, and the reader ends that at the sensor's first record. The script's word is needed only for `status` and for a move. To have the script tell the group before its first record would have held the seal. Tests: `ScriptThatSavesNothing.*`, `test_a_gap_lasts_until_a_scripts_first_saved_record`.

**What is left.** If the script moves the sensor, the time from the move until it lets go, usually a second or less, is not listed.
A change of class [still ended it](a-slow-change-of-class-ended-a-gap.md) if the old group was slow.
