# A printed span lost its first record

**How it showed.** The `first` and `last` that `extent` prints were given to `export`, and the evidence lacked its first sample, which was the peak. A span is (T0, T1], and `extent` printed no span that has every record.

| Option | Against |
|---|---|
| Make every span closed | A program that reads one span after another would get records twice |
| Print `first` a nanosecond early | `at FIRST` would be empty, and `first` is documented as a stamp |
| Have `export` always include its start | This was built first. Every export of a steady sensor between round instants gained a sample, so its rows moved, and it no longer matched `range`. Three existing tests showed that. |
| Have `export` include a live sensor's first record, and `hold add` start a nanosecond early for it | This was built second. A hold's start is exact, and callers rely on the instant before it expiring. Without that nanosecond, the bundle of a held span could not be verified once it had expired. |
| Read a hold's first records from the picture at its start | A picture has one record of each sensor, and an instant may have several |

**Fix.** `extent` also prints the exact `span`, which every command and interface takes whole. An archive never expires, so its `export` starts a nanosecond earlier if a sensor's first record is at T0.
The bundle's span is still (from, to], so no format changes. Otherwise `range`, `summary`, `events`, `export` and `hold add` keep their rule, and say when they start at a sensor's first kept record, or at any record of an archive.
They say nothing for other records of a live dataset, where spans that follow each other would get a notice every time.

**Tests.** `test_printed_spans.py`.

**Cost.** A picture for each of those commands. Two exports of an archive that meet at a sensor's first record share it.

**What is left.** `range FIRST LAST` still lacks the first record, with a notice. Over HTTP and in Python it has no notice.
