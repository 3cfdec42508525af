# A writer's first record in its group's outage was late

## How it showed

An independent test of outages paused two nodes just as a Python writer gave a sensor's first record. It was `late` after a pause of 200 ms, and after one of 2 s.

## The cause and the fix

It went away once [Python no longer waited before a first record](python-waited-before-a-first-record.md). The gateway had opened its stream and sealed before it was given the record.

The first guess was wrong: that the third replica went on raising the clock stream, and that what it held became the new stream's floor. A rule was built to stop that while a writer asks for a stream.
But its test passed with the rule turned off, for each choice of the live node at ten phases, and so did the first case. So the rule was taken out again.

## The test

`test_python_appends_a_sensors_first_record_while_its_group_is_down`. `FirstRecord.IsSavedIfTwoNodesHaveJustFallenSilent` guards the replicas' side, and needed no fix.

## What is left

The limits say that a first record can still be `late` in a short outage, or if its writer is far away. No attempt was made at those cases with another writer in the group. These neighbours stay open too, each with a test that is expected to fail. They were reasoned through, and no fix was built:

| Case | Why it stays |
|---|---|
| A new sensor while the directory is down | It has no group yet, so every group would have to wait for the whole outage. |
| A record that is timed before its script started, beside rising sensors | The instant was final, within the promised 10 ms, before the writer existed. |
| A script's first timed record after untimed ones | To wait for it, every writer of results would delay all pictures by the lateness. |
| The nearer gateway of a pair takes over a tracked device | It would have to take on the other's correction, and stamp again what it has already observed. |
| Early frames by TCP in a pause; a fast gateway with equally fast devices; an unconfirmed spool after a reboot | In each, a sound history leaves the gateway the same evidence. |
