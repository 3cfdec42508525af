# A script that finished before its claim was answered ended a relay's gap

**Who found it.** An independent test of the core.

**How it showed.** With no fault, one invalid line to `write` ended the gap of 2 to 8 relays of 100, whose gateway was dead. Only relays that had once moved were hit.

**Cause.** For a moved sensor a script opens its stream first, and claims the sensor once it has followed it there. The claim ended the silence. If the script finished before it heard of that, it did not [name the sensor](a-script-ended-a-dead-gateways-gap.md) as still absent.

**Fix.** A script neither finishes nor lets go while it awaits the answer to a claim of a sensor that nobody has.

**Not taken.** Waiting for claims that a rival holds. Those are repeated for as long as the rival may be dead, so a script might never end. So a script that finishes within a round trip of the close of a dead rival's stream can still end that silence.

**Test.** `ScriptThatEndsAtOnce.*`, which ends a script at each of its first 40 ticks, and failed at the eleventh.

**Cost.** One term more for such a script.
