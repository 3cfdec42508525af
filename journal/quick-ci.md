# Making CI quick

**The problem.** `.ci/run` took 40 minutes on 32 cores, so two releases went out without one whole passing run. Its stages ran in turn, and it stopped at the first failure.

**Where the time went.** These are CPU-seconds on a busy machine. Those marked "about" are scaled from a sample of three to six files.

| Work | Before | Now |
|---|---|---|
| The ordinary build, with the unit tests | 4,400 | The same |
| The system tests, which last 6,000 s in all | 3,500 | The same |
| clang-tidy | About 8,000 | 3,200 |
| The build with ASan and UBSan | About 10,000 | 3,600 |
| The build with TSan | About 3,400 | 2,000 |

## What each change gained alone

| Change | Gain |
|---|---|
| clang-tidy 22 for 14. It skips system headers, and has every check that 14 had. | 49 s to 21 s on three files |
| `-O1` under ASan and UBSan, measured with a precompiled header | 81 s to 52 s on six files, of which the header gave about 5 s |
| Ten files at once in the sanitizers' builds | About 40%, by the totals above |
| 28 workers for 8, and the longest test first | 6,000 s of tests take 231 s, where 8 workers need at least 750 s. pytest-xdist had given every audit to one or two workers. |
| The longest unit programs in eight parts | The longest part took 46 s, against 102 s, on busy cores |
| The unit tests are built and run beside the system tests | They add 70 s to `make test`, and would add about 110 s on their own |

From a fresh clone on 32 cores, the program builds in 100 to 130 s, and the rest of `make test` takes 320 s. So `make test` takes about seven and a half minutes from nothing, and misses its target of six.
Its longest chain is now the unit tests' build on a third of the cores. The linters then take 240 s beside the ASan build. No whole run of the final design was timed on a quiet machine.

## Tried, and not kept

| Idea | Why not |
|---|---|
| A precompiled header in the ordinary build | It gains 15% to 20%, hides missing includes, and needs a sloppy ccache. |
| A precompiled header for clang-tidy | No gain. |
| Linting several files at once | A using-declaration that one file leaves unused would be hidden by the next. |
| Several files at once in the ordinary build | One edit would rebuild ten files, and the planted bugs replace single objects. |
| One clang build for ASan and the fuzzers | It compiles a quarter quicker than g++, but the tests would pay for the fuzzers' tracing, and seeds need not replay as they do in the ordinary build. We did not build it. |
| Conditions in place of the long sleeps | We read those of 4 s or more. Nearly all are the length of a fault, a retention passing, or a wait for something that must not happen. |

## Idle priority did not protect the tests

Our first design ran every build beside the system tests, on all cores, at idle priority. The tests ran slower, and three failed for want of a core.
Idle compilers were getting 16 cores while 150 threads of the tests waited, piled up on five.

Our first guess was that nodes pin themselves. They did not. Our second was that Linux stops looking for a free core once all are busy, so we kept the builds to a third of the cores.
The piles stayed, even beside idle cores.

The cause was that Linux shares the cores out by session. Each node of `local up` has its own, while all gateways, devices and audits shared pytest's.
A core with 35 of those threads seemed no busier than a core with one node. They waited 1.7 ms each time for a core, and the nodes 0.08 ms.
Now each worker and each process that a test starts has its own session, and the mean wait is 0.2 ms. We kept the limit on the builds' cores too, but did not measure it alone.

## Tests that failed by chance

| Test | Cause | Now |
|---|---|---|
| `test_an_outage_past_the_grace_costs_only_its_own_records` | [Slow syncs](bugs/a-slow-cause-before-a-cut.md), which the other tests cause | It runs after them. |
| Audits that could not even set up | The shared session | See above. |
| `test_each_bad_device_stops_only_itself` | It looked for a device's address anywhere in a metric's line, and a slot's name has one too. | It looks in the device's label. |
| The fuzzers' link | They listed their source files by hand, and ignored missing symbols. | They link the whole library. |
| Eight tests under a clock that was being corrected | [The product](bugs/a-step-of-the-machines-clock-made-every-record-late.md) | Mended for steps of up to 2 s. |

An expected failure used to excuse any failure. It now names the assertion that must fail.

## Batches after all

CI had grown to 1,407 s from nothing, so we timed single files again. These are CPU-seconds, each taken once on a very busy machine, so a tenth either way means nothing.

| Change | A source of the backup | A test of the gateway |
|---|---|---|
| None: `-O2 -g1` | 24.8 | 29.6 |
| `-g0` | 25.0 | 28.0 |
| A heap of 1 GB before g++ collects its garbage | 25.9 | 32.3 |
| `-O1` | 22.2 | 25.1 |
| `-Og` | 17.4 | 24.9 |
| A precompiled header with the project's own messages and catalogue, which itself takes 23 s | 22.7 | |

We had expected debugging information to matter, since it is nine tenths of the program's size. But clang's trace showed that most of the time goes to instantiating containers and variants of the project's types, the same ones in each file. Only a batch shares that work.

| Batches of | Gain |
|---|---|
| The unit tests | Eight tests of the gateway take 97 s as one, and about 30 s each alone. |
| The commands and the simulator | Not timed apart. Each command now has a namespace of its own, and their precompiled header is gone. |
| clang-tidy | Sixteen files take 71 s in batches, and one of them alone takes 14 s. The 880 files make 199 batches. |

This reverses two of the choices above. A file with a using-declaration or an alias is now the main file of its batch and comes last, so nothing hides an unused one. A file with 20 planted findings gave the same 20 alone and included.
A precompiled header (13.9 s for 14.0) and huge pages (5.4 s for 5.0) gained nothing for clang-tidy.

**Cost.** An edit to a test rebuilds seven files. A missing include in a test may go unnoticed until its batch changes, or until it is linted alone. Batches are compiled without four warnings about bounds, which g++ 12 gives falsely, and unit tests without that about uninitialised values.

We also built `src/admin`, `src/directory` and `src/frontend` in batches, for perhaps 18 s of CI, and did not keep that. One source's private name could silently hide another, and what the product does should not depend on which files are neighbours.
