# A lost mark hid a dataset of a tier

**Found by** an independent test of the operator's tools.

**How it showed.** The empty object `datasets/LIFE` was missing. `--check` exited 0, and `restore` left the dataset out.

**Cause.** Datasets were found by those marks alone.

**Fix.** The folders beside them are looked at too. An error there is passed over, since a mount may have others' folders.

**Broken by this fix, and mended.** Beside 20,000 files of others, a listing took three minutes. The search now ends after 16 such.

**Test.** `test_a_dataset_is_restored_without_its_mark`.

**Cost.** One more listing for each dataset of the tier.
