# A derived secondary value was exported as primary

**Who found it.** An independent test of exports.

**How it showed.** `rms(IA)` of a 2000:5 secondary was written as `1,1,P`.

**Cause.** A derived channel had its side only in the text of its unit.

**Fix.** Each operand carries its transformer. A result keeps the ratio if it keeps the unit, and is otherwise `1,1,S`, since `IA * 400` may already be primary.

**Tests.** `test_a_derived_secondary_value_is_exported_as_one`.

**Cost.** None. Old bundles are compared by the old rule.
