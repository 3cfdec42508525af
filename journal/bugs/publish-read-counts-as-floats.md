# `publish` read counts as floats

**How it showed.** `publish --counts` sent wrong values, and `publish --derive` left the derived channels out without a word.

**Cause.** Both options came with those that all reads share. They changed the records, but the frames were still laid out by the catalogue's channels in their units.
So four bytes of counts were read as a float64, and the last channels from past the record's end.

**The fix.** `publish` takes neither. Laying frames out by the derived channels would be useful, as for phasors of Sampled Values. But a derivation covers only the selected sensors,
and `publish` also follows their successors, so that needs more than passing the option on.
