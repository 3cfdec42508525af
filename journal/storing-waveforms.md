# Storing waveforms

A hundred streams of real sampled values took 28.1 bits a value, even as counts. Two COMTRADE records took 17.0 and 37.0 as doubles. The goals were 16 and 8.

## Prediction

These are a NumPy model's bits a value for the ABB capture, with least squares and a Rice code, and without the run's other columns.

| Values in a run | 1 term | 2 | **4** | 8 | 16 |
|---|---|---|---|---|---|
| 256 | 18.9 | 15.7 | 15.2 | 15.5 | 16.4 |
| **512** | 18.8 | 15.5 | 14.8 | 14.9 | 15.3 |
| 1,024 | 18.7 | 15.4 | 14.7 | 14.6 | 14.8 |

So there is no search for the best order. Only `int16` and `int32` channels use it. Release 0.6.0 has no such channels, so no old replica can meet the new column, and other runs have the bytes that they had.
The sums of products are integers, since a fused multiply-add on one replica would otherwise give it other files than its peers'.

It costs time: a picture decodes half of a run of 512 instead of one of 64, and each value waits for the one before it. Neither that nor the cost of writing was timed.

We first chose the length of runs from the base's picture. That gave 17.2 bits, because a group's first block has no picture, and an import makes few and large blocks. The writer now looks after its first slice, which gives 15.2.

## COMTRADE

| Option | Against it |
|---|---|
| Find the lattice of any column of doubles in the block writer | It must guess the scale and offset to the last bit, at every rewrite, and 0.6.0 could not read the block. |
| **Import the file's counts** | A later file may have another scale, so an archive that is kept open stays in doubles. |

A scaled channel divides by 1,000 where its scale is 0.001, which differs in the last bit from what these files always gave. So a file's scaling is marked, and multiplies. The importer checks every value's bits before it uses counts.
A summary's mean is now that of the counts, scaled, and may differ in its last digits.

We guessed that prediction would suit every record. One has only 150 distinct counts with no common divisor: it takes 13 bits so, and 7.0 in planes. Long runs therefore still try both.
