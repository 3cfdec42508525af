# Durations, and the build

## Durations

The `timing.h` files had 180 durations, nearly all plain numbers, and some only worked because another was larger. Each that depends on another is now written in its terms, and each
ordering that the code relies on is a static assertion. Those that said the same thing became one: four kinds of 100 ms in the directory, and three of 200 ms for waiting on it.

We compiled a list of all values before and after. Only three pauses outside the simulator changed, so every seed replays as it did.

They are not derived from a dataset's settings at run time, but where they already were: the group's patience and a reader's hedge follow measured times, and the wait for a revision and the
alarm for a stall add the `lateness`. The rest say how long a message or a process may take, which no setting tells.

One assertion was wrong, and said so within minutes. We had tied the fast path's patience to the relaying of rows, and a change to that broke the build. The two have nothing to do with each other.

## The build

There are 610 units, of about 6 s each on a busy machine. We timed a sample of 20, and counted the code that the linker throws away as repeated: 19.6 MB of 28.

| Idea | Gain |
|---|---|
| A precompiled header of the standard library, Boost and fmt | Half a second for a small unit, and nothing for a large one. Not kept. |
| `-O1` | About a sixth. Not kept, since the linker may give the program a test's or a command's copy of a function. |
| **Each command includes only `CLI/App.hpp`** | About 4 s for each of 39. The whole header made each compile CLI11's formatters. |

The rest is spread thin: the copying and destroying of `Message`, `Config` and `Records` in every unit that touches one. They must stay aggregates for the codec, so those cannot move to one file.
