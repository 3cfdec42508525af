# An expired key was logged as `late`, since its count seemed to have begun later

**How it showed.** A second slot logged an automatic key that had been saved and had expired. Its sensor also had counted keys. The simulator found it, with its draws
biased towards second slots and moves.

**Cause.** A key may have expired if its count began before the horizon. But the sensor tails skip a batch once later ones have records of all its sensors in the same count, and
take only the last round of a batch in step. So a count's first stamp could be that of a later record.

**Fix.** A batch that may begin a count for any of its sensors is never skipped, and a last round stands for its batch's least stamp.

**Test.** `InStep.SkipsNoRecordThatBeginsACount`.

**Cost.** A byte for each sensor of a stream, in up to four counts, and a pass over those of each batch. A stream that takes turns among more counts skips fewer batches.
Tails that are stored already keep their first stamps.

**Considered.** Dating a count from before whatever was skipped. That would make keys `unknown` that have not expired.
