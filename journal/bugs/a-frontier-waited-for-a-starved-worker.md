# A frontier waited for a worker that never ran

**How it showed.** Drawn scenario 1042 on three slow cores stalled reads until its input ended, 5.8 s, after a pause of 100 ms. Its load is a third of a million records a second.

**Who found it.** The benchmark's checker.

**Cause.** An effect whose cause was late holds its seal until a replica has searched its log. That search runs on a worker of low priority. Meanwhile more effects wait, and their questions and the batches
that they hurry keep the real-time threads busy, so those took every core. A trace of each job showed a search of 17 ms that took 2.6 s, and one of 1 ms that took 1.3 s.
The same worker loads a restarted gateway's tails. A node [rests for starved workers](overload-starved-the-workers.md), but decides once a second, and others take the time that it leaves.

**Fix.** While that worker has work and gets under a quarter of a core, the node's live thread lends it its priority. That is reviewed every 10 ms. A borrower yields after a millisecond, at its next read of a file,
so that a long search does not keep a gateway off its core.

In five rounds side by side, on a host that took up to a third of the cores' time, the stall was 1.1 to 5.6 s without the loan, and 0.1 to 2.5 s with it. It was shorter in each round.

**Test.** `FullCore.AStarvedWorkerThatAFrontierMayWaitForBorrowsThePriority`.

**Cost.** On a full machine that worker may take about half a core from each node's live threads. With cores to spare, nothing changes unless it waits for a disk.

**Not done.** Lending to the worker that builds pictures of the past would let readers compete with batches.
