# A lone replica sealed past a writer that it had heard

## How it showed

An independent test of outages paused two nodes just as a writer gave a sensor's first record. It was `late` after a pause of 200 ms, and after one of 2 s.

## The cause

The third replica went on raising the clock stream until it noticed the outage, and what it held became the new stream's floor.

## The fix

A replica does not raise the clock stream on its own while a writer is asking it for a stream. Raising was always optional, so the protocol's safety is untouched. A request that cannot be granted stops an unwritten group's frontier for a second at most.

## The test

`FirstRecord.IsSavedIfTwoNodesHaveJustFallenSilent`.

## What was tried, and what is left

Another writer's seals still pass such a record in a short outage. Holding them back at every request would stall live pictures whenever a script starts. These neighbours stay open too, each with a test that is expected to fail. They were reasoned through, and no fix was built:

| Case | Why it stays |
|---|---|
| A new sensor while the directory is down | It has no group yet, so every group would have to wait for the whole outage. |
| A record that is timed before its script started, beside rising sensors | The instant was final, within the promised 10 ms, before the writer existed. |
| A script's first timed record after untimed ones | To wait for it, every writer of results would delay all pictures by the lateness. |
| The nearer gateway of a pair takes over a tracked device | It would have to take on the other's correction, and stamp again what it has already observed. |
| Early frames by TCP in a pause; a fast gateway with equally fast devices; an unconfirmed spool after a reboot | In each, a sound history leaves the gateway the same evidence. |
