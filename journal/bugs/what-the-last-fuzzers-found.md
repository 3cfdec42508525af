# What fuzzing spools, HTTP, backups and host lists found

**Who found it.** Five new fuzzers, each within its first minute.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `init` wrote a cluster file that nothing could read. | A rack's name that was not UTF-8, as from a spreadsheet in Latin-1, was copied as it was. | The line is refused. | `HostLists.ErrorsNameTheLine` |
| `backup --check` and `restore` crashed. | A manifest with a right checksum named a dataset that its catalogue lacked. No known fault writes one. | The two are compared as the backup opens. | `Backups.AManifestThatNamesWhatItsCatalogueLacksIsRefused` |

**Cost.** None, but for about 25 more files in the fuzzers' build.

**Wrong guesses.** A leak in HTTP was the fuzzer's own. And both fuzzers of spools first demanded a reported span even if a file was removed *and* the marker that lists it
was cut. A cut marker is what an earlier release, or a loss of power, leaves. Spanning the whole run then would raise a false alarm after ordinary faults,
so that double harm stayed unreported until [a witness](a-marker-and-a-file-vanished-together.md) told them apart.
