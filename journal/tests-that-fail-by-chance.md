# Tests that fail by chance

**The problem.** Most whole runs of CI failed, each on one test of 1,300, and never on the same one. So the causes were many and rare,
and running CI again would not find them. We read every system test for races, and ran the suite again and again on crowded cores.

## Wrong guesses

**That a busy machine is the trouble.** A whole pass at a load average of 115, on 32 cores, failed one test, and not for want of time.
So we kept the number of workers, and the builds beside them.

**That a pause came too late.** A test paused all nodes, sent a new sensor's first record, and wanted `late`, but once got `saved`.
SIGSTOP does return early: on busy cores a node's last thread stopped 1 ms later at the median, and 47 ms at worst.
But on such cores 47 of 300 tries gave `saved` with the old pause, and 43 of 300 with one that waits.
The test was wrong. After the outage the writer may take the sensor on before the frontier has passed the record, and then saving it is right.

## The causes

| Kind | Where | Now |
|---|---|---|
| The test demanded one of two right outcomes | That test | The verdict must agree with the first picture of its instant. A second test makes the instant stable first, and demands `late`. |
| The checker demanded what is not promised | The audit held the original cluster to a restored one's revisions past the backup's instant. It failed if a read fell in the 30 ms after that instant. | Past that instant, each is held only to its own. |
| A signal was taken to act at once | Every pause, and two kills | The harness waits until each thread has stopped, or the process is gone. |
| A random address was taken to be free | Tests of several machines each drew one of 65,000 subnets, and about twenty run at once. Ports went by the process id, modulo 300. | Each process claims a number, and gives out its own subnets in turn. |
| A fault took several steps | A tier's folder was removed and put back while the nodes were making folders in it. | The two folders are exchanged in one system call. |
| Something that follows an event was checked at once | A first block, an entry of the late log, and the size of a file that may just have been merged | The tests wait, or list the files again. |
| The test's own device was starved | The audit's concentrator shared one session, and so one share of the cores, with all its readers. | It has a session of its own. |

Only the first two and the last were seen to fail. The others were found by reading.

Two failures were the product's: [an empty mount point became the tier](bugs/an-empty-mount-point-became-the-tier.md), and
[a leap second could close a stream](bugs/a-leap-second-could-close-a-stream.md). Sixteen copies of one test at once, on six cores, turned the second from rare to common.

## Two more

**A far group's epochs.** The test allowed four new views in 3 s, and so no new term. On busy cores it saw 2 to 19 terms in each of eight runs.
We first blamed the gateway's raising of the lateness, but two of those runs had a fixed one. The cause is the standby, which asks to take over once the writer has been silent for 10 ms. Both runs without it had no term.
The epochs are now counted before the standby starts, with the same bound. A story, in which nothing stalls, demands no new epoch at all with a standby in another site.

**An interrupted restore.** The test killed a restore once a node had its first file, but the restore might end first. Its links now lose everything from that moment, so it cannot end.

**Sampled Values.** Their tests failed if their own sender fell a second behind. That was [the product's bug](bugs/live-samples-behind-a-queue-got-the-wrong-second.md). Such samples are also rightly late, so the four tests that need every sample in the final view have a lateness of 5 s, as the tests of PMUs do.

## A host that withholds its cores

CI refused a commit whose `make test` had passed here, and its log ended before it named the test. On a new machine, the same commit then failed about 55 of its first 117 tests.
The host was withholding 45 to 59% of the cores' time, and the load average was 460. So the first wrong guess above holds only up to a point: with 28 tests at once, the longest and heaviest all together, there was no slack.

We did not change any test. A test now [starts only when there is room](../tests/system/room.py), nothing is built beside the tests with Arrow, and a run ends by repeating each failure.
Fewer workers would have been simpler, but a number that is safe for five audits on half a machine wastes most of it for the two thousand tests that only wait.

**A wait that was shorter than the manual's.** A test waited 60 s for an instant to expire under rollups of 1 s. That takes until the next whole minute, plus the retention. So it failed if its instant fell at the start of a minute.

**Two backups with nothing expired between them.** A test took them 4 s apart by the clock. When the first was slow, there was no earlier copy. It now waits for the expiry.
