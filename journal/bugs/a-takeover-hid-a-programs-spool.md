# One takeover hid a program's spool for ever

## How it showed

An independent test of the C++ library let run 2 take the slot while run 1 was alive, and later ended run 2 in an outage. Runs 3 and 4 sent none of its 200 records, and every counter said 0.

## The cause

Each run locks the first free folder of `SLOT-0`, `SLOT-1` and so on. Run 2 had `SLOT-1`, and every later run got `SLOT-0`. Only the `gateway` command merged the folders, and not for a pair.

## The fix

`open_spool` merges every unlocked folder of the slot, for every kind of gateway. It costs 16 attempts to open a folder at each start. Where both of a pair share a spool, either may now send the other's records and report its lost span.

## The test

`TakenOverSpool.HasWhatARunLeftInTheSlotsSecondFolder`.

## What was tried, and what is left

The merge used to remove each emptied folder. A run that was starting could lock a folder just as it was removed, so a slot's own folders now stay.
