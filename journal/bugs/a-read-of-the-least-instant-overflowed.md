# A read of the least instant overflowed

**How it showed.** Under UBSan, a node stopped on a signed overflow when a forged read named the least instant that 64 bits hold.

**Who found it.** The node's fuzzer.

**Cause.** A reply's sums begin 1 ns before its instant.

**Fix.** They begin at that instant itself if there is none before it.

**Test.** `ReadServiceTest.AReadOfTheLeastInstantIsAnswered`. Only a build with UBSan can fail it.

**Cost.** None.
