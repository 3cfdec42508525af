# Sampled Values that were held up got the next second

**Who found it.** The tests of Sampled Values and of a reload, which failed on busy machines. With six of them and two busy loops on two cores, 15 runs of 24 failed.

**How it showed.** Samples were `future`, and 4,000 were counted as missing. After a stall of about a second they were saved, a second late.

**Causes.** The tests' sender fell behind by over 0.6 s. It built each frame afresh in Python, and gave up the interpreter's lock at every frame.
But that was also a true fault, and the product answered it wrongly: it put each sample in the second nearest to its arrival, though the count went on without a break.

**Fix.** `Stall` continues the times of a count that has no break. After a silence of over half a second, whole seconds may have been lost instead, so the samples wait until they have gained 100 ms on their arrivals, or for 200 ms.
The sender caches its frames, and keeps the lock while it sends.

**Wrong guesses.** The first version let a lagging stream skip 125 ms. An independent test overflowed a queue, and 2 s of prompt samples were a second early. Any break now starts the wait again, and so does a sample that comes as a prompt one would.
A high priority for the sender starved the test's other threads.

**Cost.** A few comparisons and one division for each sample. Samples after a loss of exactly whole seconds wait 200 ms, and may be late.

**What was left,** until [a later fix](live-samples-behind-a-queue-got-the-wrong-second.md). A path that holds samples up for over half a second, and loses the first of them, still gives them the wrong second. So does one that catches up at under 1.5 times their rate. So it does to the last 20 ms of a queue that has lost just whole seconds.
The fix also makes one case wrong that was right. If a queue overflows and takes over 100 ms to drain, the live samples behind it come in a rush too, and about 1,300 were a second early. Before, as many held ones were a second late. That has no test.
Under the same overload 6 runs of 24 still fail: each process then gets a tenth of a core, which is less than the sender needs.

**Tests.** `LiveSubstation.*`, which also has the live leap second.
