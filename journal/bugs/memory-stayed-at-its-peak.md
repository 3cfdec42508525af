# Memory stayed at its peak after a stall

**How it showed.** Six nodes and two gateways had 45 MB before a stall of 3 s, and 400 MB for good after it.

**Cause.** Nothing leaked. Heaps grow in steps of 64 MB and kept what was freed, so that a live thread seldom waits for the
address space, and nothing ever trimmed them.

**Fix.** In the program, a thread looks at the heaps every 2 s. Once 8 MB, and a quarter of what is in use, have lain idle for
three looks, it gives them back. It has real-time priority while it holds a heap's lock. The same run now ends with 105 MB.
A program that uses the library keeps its own allocator's rules.

**Tests.** `IdleMemory.*`, and `test_what_a_stall_took_is_given_back`.

**Cost.** One more thread, and a pause of a few milliseconds in each process some seconds after a stall.

**What failed.** `malloc_trim` alone kept 161 MB, since it passes over the end of each thread's heap. Only a `free` gives
that back, so the pad is lifted for two seconds.
