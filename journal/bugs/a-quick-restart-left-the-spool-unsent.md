# A quick restart left the spool unsent

## How it showed

An independent test of the gateway ran `kill PID; freezeframe gateway FILE` in an outage, in which a stop takes over a second. The outage's frames were in neither log for as long as the new run lasted.

## The cause

Whatever an earlier run had left was looked for once, at the start, when the stopping run still held its locks.

## The fix

`SpoolHeir` looks at the slot's other folders every 100 ms, moves the files of a run that has ended, and gives them to the running spool a file at a time. The ended run's marker stays until this run's own has its lost span.
The command does the same every 200 ms for records that await a sensor, samples that await a rate, and their markers.

Finding the records is not enough: if the nodes return first, the new run seals past them. So a lone gateway judges and seals nothing while another folder of its slot is locked and has records, for at most 5 s after its first stream opens.
That is the cost: a former run that hangs with a spool holds the frontier for those 5 s. Each gateway with a spool also has one more thread.

## The test

`tests/system/test_overlapping_runs.py`, and `SpoolThatComesAfterTheStart`.

## What was tried, and what is left

Making the new run wait for the old one's end was considered first. It cannot tell a run that is stopping from one that it is meant to push aside, and it would hear nothing meanwhile. It is used only where the file's slot or spool has changed, for up to 5 s.

Frames of a PMU that await a configuration are not taken up during a run, since a link can resume them only before its first frame. `status` names their folder, and the next start reads them.
