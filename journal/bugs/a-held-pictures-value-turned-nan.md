# A held picture's derived value turned NaN

**Who found it.** An independent test of the operator's tools.

**How it showed.** `v * of("tap", v)` was 49, and NaN once the retention had passed, though the picture still had both records. After a restore from a tier, one silent sensor made every later derived picture `lost`.

**Cause.** The value was read from a range around the record's stamp. For an old record that range's `expired` was passed over, and its `lost` was not.

**Fix.** If that range is gone for either reason, the value is worked out from the picture's own records.

**Tests.** `test_a_picture_with_both_inputs_keeps_its_value_past_their_retention`.

**Cost.** One more read for such a picture. A value still turns NaN if it needs a record that the picture lacks.
