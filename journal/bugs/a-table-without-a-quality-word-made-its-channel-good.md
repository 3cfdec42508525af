# A table without a channel's quality word made that channel good

**Who found it.** An independent test of the clients.

**How it showed.** A CSV with `Ia`, `Ia.q` and an invalid `In` was imported again, and a summary counted every `In` as good.

**Cause.** In a sensor with any quality word, a channel without one counts as good. That is right only if it never had one.

**Fix.** If the table lacks a word that the channel has in the store, the import clears the quality bits of each bad row's device word. `bad_data` then covers the whole row.

**Not taken.** Changing the rule of reads would hide a GOOSE value that has no word, whenever another value is bad.

**Test.** `test_a_table_without_a_channels_word_does_not_make_it_good`.

**Cost.** In such a table the good channels of a bad row are bad too, and the row's `device=` flag changes.
