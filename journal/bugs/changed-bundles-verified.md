# Changed bundles verified, and a large sound one did not

**How it showed.** With a new manifest, the store vouched for a false gap, a second catalogue entry in kA, another count of
records, a rewritten `.hdr` and an added file. A link to a folder passed even with the old manifest. Deep JSON crashed `verify`.
If `--cluster` equalled `$FREEZEFRAME_CLUSTER`, another cluster's id gave exit 0. A genuine bundle of 40,000 sensors was refused.

**Cause.** `verify` compared only the records, and that the bundle had the store's lines, not the reverse. It told the flag from the
variable by their values, followed links, and read the catalogue with a function that stops at 16 MiB.

**Fix.** It checks each listed gap and idle sensor against the store, then writes the whole bundle again, to nowhere, and compares every
sum. Only what a growing late log explains may differ. A silence that a group may have forgotten is counted as not confirmed. Links
and other folders are refused, JSON is read only eight deep, and large files by lines. A bundle of `--current-names`, which failed after any
rename, is compared under former names too.

**Tests.** `test_changed_bundles.py`.

**Cost.** `verify --json` has `gaps_unconfirmed`. A bundle of 0.2.0 with a gap that the store wrongly reported after a move no longer matches.

**Considered.** Comparing the gaps byte for byte. Then one more late record would fail a genuine bundle.
