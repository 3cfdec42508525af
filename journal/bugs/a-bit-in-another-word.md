# A published bit was another word's

**How it showed.** A tester ran `publish --channels digital1 --channels BRK`, where BRK is bit 4 of the second word. The client was told that BRK was set, as bit 4 of the first was.

**Cause.** A boolean's `bit` refers to the last word before it. Once its own word was left out, that was another.

**Fix.** A selection of channels drops the `bit` of a boolean whose word it leaves out.

**Test.** `test_a_bit_is_not_put_into_another_word`.

**Cost.** None.
