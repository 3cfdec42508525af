# A far writer never moved a sensor, and the command said nothing

## How it showed

An independent test of classes gave `write` a round trip of 80 ms. `sensors --move-to-class` exited 0, and the records stayed in the old class. The upgrade audit had seen the same with a script of 0.6.0.

## The cause

A writer noted no move while any batch had been unacked for half its grace, which on such a link is always. A pair had the same fault at 30 ms. Release 0.6.0 has another: it waits for the slow class's seal to reach the quick one's.

## The fix

A group counts as held up only if it has also given no ack in that time, or owes one for 2 s. A running script of 0.6.0 cannot be mended, and still does not make that move.

## The test

`FarWriter.CarriesOutAMoveWhileItKeepsWriting` and `tests/system/test_move_outcomes.py`.

## A wait that was taken out again

The command was made to read the moves' notes from the groups, and to exit 5 if they were not there within 10 s. An independent test moved 20,000 sensors there and back: the command failed, and so did the next `write`. Without the wait both succeeded. Its reads of every tail and its repeated claims probably kept the moves from finishing. So the command again succeeds without knowing, and its test is expected to fail.

While it waited, it once exited 5 beside a healthy script. A script that fell idle just as it began a move closed its old stream, but kept its claim in the new group for good. It now stays awake while it has that claim. `IdleScript.FinishesAMoveThatItHasBegun` tries each phase.
