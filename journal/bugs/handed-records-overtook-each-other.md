# Handed records overtook each other

**Who found it.** An independent test of a pair in C++, as a lead.

**How it showed.** Records with no time that only the standby had been given were `out_of_order`. Some effects of such records were rejected, though their causes were saved.

**Cause.** The standby hands such a record to the writer, and again after 100 ms if the group still lacks it. If the first handing was lost, or the writer had a backlog and ignored it, later records of the count were saved first.
And a handing takes over `max_skew`, while the writer gave a cause up after the lateness.

**Fix.** A handed record names the one before it that was handed too, and the writer ignores it until it has that one. The writer of a pair waits for a cause with no time for as long as a handing takes.

**Cost.** An effect of such a cause that never comes waits 300 ms longer.

**What remains.** The standby hands a record over only once the frontier has passed it. So an effect that only the writer has, in the cause's own group, holds that back and is still rejected.
A record that the writer missed, while it saved later ones of the count, has no place left, and is `out_of_order`.

**Tests.** `HandedRecords.AreSavedInTheirOrder`, and `AppendedCauses.OneThatOnlyAStandbyHasIsAwaited`.
