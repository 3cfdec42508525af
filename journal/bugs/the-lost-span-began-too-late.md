# The span of a kill began too late

**How it showed.** It missed up to 2.8 s of lost records: if the spool's disk stalled, if the kill fell between two files' writes, or if the slot
had run elsewhere meanwhile.

**Cause.** The next run took "it was alive then", from the last label or a closed stream's seal, for "all that was older is on disk".

**Fix.** The marker states up to when all that was heard has a verdict or is synced, and the span is reported from that alone.
What a source has heard and not offered holds the statement back. It is rewritten in place with no sync, since an older one only
makes the span longer, and has a checksum against a torn write.

A first version gave a span 30 s late after a run whose clock was that far ahead. So the marker also ties an unconfirmed clock to the monotonic one.
And once such a clock had been set right, the statement, which was never before the start of the run, kept pace with the present. The stricter simulator
found that. Moments are now kept by the monotonic clock too.

**Tests.** `Spooled.TheLostSpan*`. The simulator stalls gateways' disks.

**Cost.** Twenty writes of 24 bytes a second, even in a quiet run. A slow sync lengthens the span, though a mere kill loses no more.
The last release's marker states nothing, so after a kill of that release the span begins at its start.
