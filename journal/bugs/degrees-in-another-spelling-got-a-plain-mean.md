# Degrees in another spelling got a plain mean

Found by an independent test of imports and amendments.

## How it showed

Angles near 180° averaged to about 0, with no note.

## Cause

Five spellings were known, and a unit outside brackets only as the last word. The note came only if there was no unit at all.

## Fix

More spellings, at the end of a heading that names an angle. Any other unit of such a column gets the note.

## What failed, or was set aside

The first version took any word for the unit, and so made angles of "θ oil °C" and "angle rate deg/s". An independent test of the fix found that.

"Grad" is degrees in German and gons in English, so it gets the note.

## Cost

None.

## Test

`test_table_meaning.py`: `test_an_angle_is_known_however_its_heading_spells_degrees`.
