# Racing the twins

## The problem

In one sitting on 300 machines the last share reached the reader 25 ms after the last rows, and we blamed the slowest of ten collectors. The floor's twins both send, and ours [do not](collectors.md#three-hundred-machines-and-a-link-that-filled).

## What the traces showed

The next sitting did not repeat that, though one collector lost up to 1.9 of its three cores. These are the medians for the last share of a picture, in ms after the instant, in [three traced runs](where-the-time-goes.md).

| | 75510452 | 168f5f84 | The same, with calmer evictions |
|---|---|---|---|
| The better twin has two rows of each group | 28.4 | 31.7 | 21.7 |
| It has the data too | 28.7 | 31.8 | 21.9 |
| The share leaves either twin | 28.9 | 32.9 | 22.6 |
| The reader has it | 34.0 | 36.2 | 26.8 |

Readers had already swapped the slow collector out, and 1.03 to 1.04 copies of each share were sent. So a perfect race would gain 0.2 to 1.1 ms, and the rest is the link into the reader. The earlier 25 ms is not traced.
Reads were not held back either: the last group had been asked by about the instant.

## The candidates

What the rule handled badly is several collectors that stall in turn. Each request to a twin doubled the wait before the next, even if its copy was needed. These are ten groups and five collectors, with links of 1 ms. Each figure is the p99 in ms of one run of 4 or 5 s, beside compilers. The medians did not differ.

| | One collector stops for 20 ms in 53 | Four stop for 12 ms in 106 to 226 | Five stop for 10 ms in 86 to 166 |
|---|---|---|---|
| Before | 6.6 | 13.8 | 12.3, 16.7, 15.1 |
| Both twins send | 6.3 | 8.8 | |
| The wait stays at 0.5 ms | 6.1 | 10.2 | |
| Only a request in vain doubles it | 9.2 | 7.0 | |
| **A needed copy takes the doubling back, but for an eighth** | | | **11.2, 10.2, 9.6** |

The last gains about as much as the others, and alone bounds the second copies, at one share in five. The others could each fill the reader's link, which has [collapsed it twice](a-slow-link-to-the-reader.md).
Doubling first and taking it back later matters too. After a link has stood still, many reads are due at once, long before any is known to be in vain.
With no slow collector the new lines do not run. Commit df954e72 has the first and last rows behind a switch. The three between were changes of a line or two, and were not committed.

## No eviction for the data

Under the majority frontier an asker still evicted a member that was late with the data, though the other two rows already delivered. On 300 machines one read of a group in 50 sent such a request. It now only asks for the data, and times that round trip to learn whether the link is far.
By the table above the data trails the rows by 0.3 ms at most, so this saves changes of view and no lag that we could measure.
