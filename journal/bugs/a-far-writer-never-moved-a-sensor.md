# A far writer never moved a sensor, and the command said nothing

## How it showed

An independent test of classes gave `write` a round trip of 80 ms. `sensors --move-to-class` exited 0, and the records stayed in the old class. The upgrade audit had seen the same with a script of 0.6.0.

## The cause

A writer noted no move while any batch had been unacked for half its grace, which on such a link is always. A pair had the same fault at 30 ms. Release 0.6.0 has another: it waits for the slow class's seal to reach the quick one's.

## The fix

A group counts as held up only if it has also given no ack in that time, or owes one for 2 s. The command now reads the notes of the moves from the groups, and exits 5 with the reason if they are not there within 10 s. So it takes up to a second longer. A running script of 0.6.0 cannot be mended, and still does not make that move.

## The test

`FarWriter.CarriesOutAMoveWhileItKeepsWriting` and `tests/system/test_move_outcomes.py`.

## What the wait brought to light

The command once exited 5 beside a healthy script. A script that fell idle just as it began a move closed its old stream, but kept its claim in the new group for good. It now stays awake while it has that claim. `IdleScript.FinishesAMoveThatItHasBegun` tries each phase.
