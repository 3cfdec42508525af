# A damaged label lost the rest of its file, uncounted

**How it showed.** One flipped bit in a spool's label made a thousand records vanish. `lost` said 0, the file was deleted, and the log
said `spool_recovered`.

**Cause.** Reading stopped at the first bad label, and a file with no records left to wait for was removed. A passing read error
went the same way.

**Fix.** Reading goes on from the next sound label. Each label says up to when all was safe as its file began, so any that survives
bounds the span, which is reported. The file is then kept as `*.damaged`. One that cannot be read stays for the next run. A damaged
body no longer takes its neighbours with it. Damage to a file of waiting records is spanned too, and neither kind of file is now read
with a limit of 16 MiB, which stranded large ones.

**Tests.** `Left.*` and `Spooled.RecordsBehindADamagedLabelAreCounted`; `test_records_behind_a_damaged_label_are_reported`. The simulator flips
bits of spools.

**Cost.** Labels have two more fields. With no label left, or in a file of the last release, the span begins in 1970.
A file that is cut exactly between two entries still cannot be told from a whole one.

**Found by a second try.** After a kill, a file that ended inside an entry was taken for the kill's own doing, and left to the marker's
span, although damage can cut it much further back. Its span now begins with the file. An empty file after a clean stop is damage too
(`AFileThatIsCutFarBackAfterAKillIsSpanned`, `AFileThatIsEmptiedAfterACleanStopIsSpanned`). Still unreported: a file that is cut exactly
between entries, or emptied after a kill; and the count of damaged entries, if the run that found them is killed.
