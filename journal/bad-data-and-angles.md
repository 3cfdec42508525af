# Bad data and angles in a summary

## The problem

A 60 Hz PMU that marks one frame in ten "do not use", and fills it with zeros, had a minimum of 0 and a mean of 54. An angle that
wobbled around ±π had a mean of 1.85. Both came from the indexes, which hold each channel's totals so that a summary of a week opens a few files.

Bad data is easy: the totals leave it out and count it. An index without that count may include it, so the summary reads through such an
index to the records, and a new index built on an old one has no count either.

Angles are harder. Their mean is the direction of the sum of their unit vectors, and a node does not know which channels are angles.

## Options

| | For | Against |
|---|---|---|
| Always read an angle's records | No new totals | Half of a PMU's channels are angles. A week of one PMU is 36 million records in place of a few files. |
| Keep the sums of the negative and the positive values apart, and average along the shorter arc | No sines | It has no answer once the angles cover half a turn, which a phasor does within seconds off nominal frequency. And it is not the mean that anyone else computes. |
| Tell the groups which channels are angles | No wasted work | The catalogue would have to reach every compactor before the records do. |
| **Sum the unit vectors of every channel that stays within a turn of zero** | Needs no catalogue | Wasted on per-unit voltages. Degrees, which look like any number, are read from the records. |

We built the last. C37.118 always gives radians, and degrees come from files, which are short. The query says which channels are angles, and
a test shows that radians then read under a tenth of the bytes that degrees do.

## The same bits everywhere

A summary must be the same from every replica, however its files are cut. Floating sums depend on order, and the C library's sine on its version.
So the sine is a series of nine terms, compiled without fused multiply-adds, and each result is rounded to a multiple of 2^-40 and summed as an integer.
It agrees with the library's to the nine decimals that are printed.

The mean is given in the values' own range. We first took the turn nearest the middle of the least and the greatest, and the mean of 179°
and −177° came out as 181°. The middle is now rounded to a half turn first.
