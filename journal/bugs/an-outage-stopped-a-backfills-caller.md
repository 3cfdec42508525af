# An outage stopped a backfill's caller, and the seal went on

## How it showed

An independent test of `write` sent 150,000 old lines and then live ones, while the nodes were paused for 3 s. The live lines were `late`. A review of the tests found the same in the library: the case had been a unit test, which was eased when it began to fail.

## The cause

`write` stopped reading at 131,072 lines with no answer, and waited for all of them. The gateway held its seal only for a caller that a full buffer had stopped, and its buffer was nearly empty.

## The fix

`write` waits only while answers keep coming. After 100 ms with none it reads on, up to the limit that it has for live lines, so an outage may now cost it that much memory.

A script that has given recent times, and has old records to log, holds its seal from when its group falls silent until 50 to 250 ms after the next ack. Reads of that group wait that much longer after such an outage.

## The test

`test_write_reads_on_behind_a_backfill_while_the_nodes_are_silent`, and `BackfillingScript.SavesARecordThatItsCallerKeptInAnOutage` as it first was. The eased form stays beside it under another name.

## What was tried, and what is left

The first try let old rows pile up in the backlog during an outage, as they did when the test last passed. The test still failed, and a hold that depends on the size of a backlog was luck anyway.
