# A gateway waited for a starved thread's lock

**How it showed.** In an overloaded benchmark a gateway's thread slept for 0.6 s, its stream was closed, and on-time records were `late`. The benchmark's checker found it.
Stack samples of later stalls showed the thread in `free`, waiting for a heap's lock.

**Cause.** A gateway has real-time priority, but shares locks with threads that have none: those of the heaps, of its mailbox, and whatever a program's callbacks take. When live threads fill the cores, the kernel
runs an ordinary thread about once a second. If that one holds a lock, so long is the gateway's wait. The spool's threads had been given the priority for this reason, which left all the others.

**Fix.** A watching thread looks every 40 ms (`runtime/lock_watch.h`). If it finds the gateway asleep in the turn that it was in before, each ordinary thread of the process that is ready to run borrows the priority, one at a time, for 2 ms.
With a holder pinned beneath a busy real-time thread, the gateway's longest wait fell from 1,008 ms to 169 ms; the holder slept for 60 ms of that, and needed two loans.

**Test.** `HeldLock.ItsHolderBorrowsThePriorityOfAGatewayThatWaitsForIt`. The stall of the benchmark is too rare to show the fix there.

**Cost.** One more thread for each of a gateway's loops, if it has the priority.

**A bug of the fix.** At first a program's own threads borrowed too. A tester's program called `exec` during a loan, and kept real-time priority for good in 11 runs of 120. Now only `freezeframe` itself lends
(`HeldLockInAnotherProgram.ItsThreadsAreLeftAlone`), so a script on a full machine can still seem silent in this way.

**Considered.**

| Option | Why not |
|---|---|
| Locks that pass priority on | The heaps' locks are the C library's. |
| The priority for all of a gateway's threads | Some do long work, and a program's own are not ours to raise for good. |
| Lending whenever a turn is long | A gateway that only waits for a core would wait longer. |
