# Rough paths, and automatic keys

**The problem.** On paths that reorder deeply, lose and repeat, a gateway's process took about 1,050 ns a record, against 300 for `real-fleet`. The traffic was 400 sensors in one group, with up to 12 ms of jitter, 1.5% lost, 3% repeated and a lateness of 40 ms. The aim was half. **That aim is missed.**

A record that has overtaken another must wait, since the missing one may have a cause that is stamped later. So most records of such a path pass through their sensor's line. The profile showed three causes:

- After one loss, repeat or effect, the sensor's window stayed closed until its line was empty, which it seldom is. Every record then passed every rule of the stamper.
- A line was a vector of records of 200 bytes, so an overtaken one moved the others. Values over 32 bytes were allocated.
- By its turn, a record had left the cache.

## What was built

| Change | Gain |
|---|---|
| The window stays open beside a line that waits for the next key. A gap that has been waited out no longer keeps it closed. A line orders small entries, and its records stay in memory that is reused. | The process went from 1,124, 988 and 1,158 ns to 1,090, 954 and 1,090. The calls were gone, but the misses of the cache took their place. |
| Records are fetched before their turn, and a line's entry says enough to wait for a gap. | With the above, 1,056, 1,022 and 1,022 became 954, 920 and 954. |
| The search for a repeat's first attempt skips whole runs. | It reaches 64 runs back, and not 64 records. So a sensor of 15,000 a second needs no look-up at a node (`RoughPath`). Its CPU is about the same. |

Each pair ran at the same time on the same cores. In one profile of each, the gateway's own code went from 760 ns to 580, of which lines are still about 170. The rest is mostly for each turn, since this gateway has only 300,000 records a second.

**A repeat is not a test of one bit.** Its verdict has the first attempt's stamp, and is `conflict` if the values differ, so the first attempt must be found.

**A ring by sequence number was not built.** A plain record would touch one or two cache lines there, and not four. But spooling, look-ups, questions and moves all read lines, so each would need the ring turned into a line and back. It is the next thing to try.

## Automatic keys

A record with an automatic key passed every rule of the stamper. The window now takes such keys as long as they rise, with a time or without.

Three million untimed records of 1,000 sensors, from C++, took the writer 330, 360 and 370 ns each. With the window closed before each record they took 470, 470 and 530, which overstates the old way by the cost of opening it.
The largest part left is reading the clock for each key. `append_many` and `write` take the same path, and were not timed.
