# A caller that was pushed back held the seal for good

**Who found it.** The simulation, once an unrelated change had shifted its seeds.

**How it showed.** After the faults had ended, a script with a small buffer never moved its seal again, though every replica was well.

**Cause.** A pushed-back caller's source counts as read only up to the push, until the caller has had room for 100 ms on end. This buffer was full of effects, so the caller was pushed back again each time that a little was read, and the first push's hold never ended.
Those effects waited, through another gateway, for a cause that this script could give up only once its source counted as read.

**Fix.** The spells with room add up. Once they come to that wait, and the caller has handed on nothing from before a later push, the hold moves on to that push.

**Cost.** None.

**Test.** `RepeatedPushes.DoNotKeepTheHoldOfTheFirstForGood`.
