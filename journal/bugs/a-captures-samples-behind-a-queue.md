# A capture's samples behind a queue

**Symptom.** `import` stored Sampled Values without `refrTm` as good, a second or more late, if their path had stalled while it was captured. A stall of 1.3 s misplaced 3,585 samples of 40,000.

**Cause.** A live listener waits until a stream has caught up. A capture skipped that rule, since its clock may step, and gave each sample the second nearest to its arrival.

**Fix.** A capture is all there at once, so it needs no waiting. Between two outages, a count that goes on while the second jumps shows that one side is misplaced. Those samples follow the promptest ones, and are flagged `bad_data`, since a step of the capturing clock looks the same.
Using the live rule was the other option. It would have flagged every capture shorter than the 40 ms in which that rule judges a stream steady.

The first fix took every silence for an outage, and so missed a stall that never drained. A silence is now an outage only if the delay is the same after it.
