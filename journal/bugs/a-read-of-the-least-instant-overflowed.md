# A read of the least instant overflowed

**How it showed.** Under UBSan, a node stopped on a signed overflow when a forged read named the least instant that 64 bits hold.

**Who found it.** The node's fuzzer.

**Cause.** A reply's sums begin 1 ns before its instant.

**Fix.** They begin at that instant itself if there is none before it.

**Test.** `ReadServiceTest.AReadOfTheLeastInstantIsAnswered`. Only a build with UBSan can fail it.

**The same elsewhere.** Five minutes of the collector's fuzzer found that a reader added 50 ms to a forged seal of the greatest instant. It now first cuts the seal to the end of time.

**Cost.** None.
