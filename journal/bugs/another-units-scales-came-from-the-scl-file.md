# Another unit's scales came from the SCL file

Found by an independent test of Sampled Values and GOOSE.

## How it showed

Two control blocks shared smvID and APPID, and 1,000 A was stored as 100 A.

## Cause

The destination address was never read, a tie went to the first block, and a block with another APPID was used if it was the only one.

## Fix

A block whose address contradicts the frames is not used, nor are tied blocks that differ. The stream is then stored as counts, and the log or the report says why. One sender's two streams are told apart by their destinations where the SCL file does so.

## Cost

A stream whose SCL file has a stale address goes on as `NAME~2`, in counts, until the file is mended.

## Test

`test_substation_meaning.py`: `test_each_unit_gets_the_scales_of_its_own_address` and the test after it.
