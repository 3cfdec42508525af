# A dead relay stayed good after a restart

Found by an independent test of Sampled Values and GOOSE.

## How it showed

A relay that fell silent while its gateway was off was good in every later picture.

## Cause

Only a stream that this process had heard could expire.

## Fix

`UnheardPublishers` looks for the gateway's GOOSE sensors that no stream writes. After 5 s, or the publisher's own longer lifetime, it reads the last record and writes it again with `bad_data`. It looks again until a picture shows that.

## What failed, or was set aside

Keeping the last state in the spool would not serve a standby or a new disk. Waiting the standard's full minute would leave a minute of false good.

A relay that a reload leaves out of `streams` also gets `bad_data`, which is right, since its state is no longer known. Only the alarm about it was wrong, and is gone.

## Cost

One read for each such sensor. A publisher with a lifetime over 5 s gets the tag `allowed_to_live`.

## Test

`test_substation_meaning.py`: `test_a_relay_that_dies_while_its_gateway_is_off_is_not_good`.
