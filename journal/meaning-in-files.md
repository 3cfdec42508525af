# Files that mean what they say

## The problem

The readers had been tested on real files, and read all of them rightly. Twenty small files, each with one oddity, showed that they
read whatever came next as well, and said nothing: `0,5` as a scale of 0 and an offset of 5, `12:07.8` as seven minutes past noon,
sample 6 as sample 3. A relay's currents were exported 25 times too low, since `125,5,S` was parsed and dropped.

The cause was one habit. Each parser took the fields that it wanted and ignored the rest. The rule is now that every field, flag
and number is used, refused or named in the report. A second pass over the code for that habit alone found as many cases again:
a `Time (UTC)` heading under `--tz`, a column of milliseconds, `station` beside `pmu`, a fraction of a day read as one of a second,
whole TCP segments missing from a capture, and a `write` in kV to a channel in V.

## Decisions

| Doubt | Options | Chosen, and why |
|---|---|---|
| A leap second's rows | Move their times to midnight; or keep the time and choose the stamp | The second. An archive's writer now takes a stamp, which also lets a printed answer come back the same. Export needs the times to lay the second out again. |
| Sample numbers against rates | Trust either | Real files get the time column wrong and the numbers right, or give every sample one number. The numbers place a sample, and the column only says whether a jump is real. |
| Too few samples | Accept with a note, like too many | Refused. A half-copied file would finish an archive, which is final. |
| `1.234` | Always a point; or always in doubt | In doubt between semicolons, and between tabs if its column also has such as `987`. Frequencies such as `49.995` would otherwise make most tab files need a flag. The whole file is searched for a number that tells. |
| Types of our own CSV | Add them to the format; or infer | Neither. A float32 0.1 prints like a float64's, and a new row would break readers. The cluster's sensor of that name gives them. |
| Wild times in a capture | The packets' own times; the longest rising run; the median | Real captures' packet times are days off. With frames of 2021, 1970, 2036 and 2021, three rising runs tie. So: a floor, jumps that come back, then the median. |
| States during bad data | Zeros, as sent; or the last good ones | A status channel has no missing value, and zeros would show a breaker opening. The last good state is held, and a channel says so. |
| An unknown line frequency | 60; empty; 0 | 60 was false for half the world. Empty is allowed, but a number is safer with readers. |

## What it cost

libpcap replaced our pcap and pcapng code. But it refuses a pcapng whose interfaces differ in kind or snapshot length, which is what `mergecap` writes, and
Debian has no other library for it but Wireshark's. So pcapng's blocks are again walked by 40 lines of our own. libpcap's Debian archive needs D-Bus, which needs a libsystemd that has no archive, so the static program defines away the
two functions that capture from it.

python-comtrade read three real files and their exports to the same facts, values and times. It cannot read an empty field,
which is how 2013 marks a missing value. We kept to the standard: 99999 is a fair reading in volts.
