# A replacement never ended

**Found by** a review of the stated limits against the promises.

**How it showed.** The simulator's many writers passed only with larger chunks. Over a slow link a copy was given up and begun again for ever.

**Cause.** A copy had one chunk on its way, however far behind it was. It asked again after 100 ms, so a slow link filled with repeated answers until the peer seemed silent. A copy that was given up began politely again.

**Fix.** From its third round a copy asks for eight chunks at once. It waits twice as long as the last chunk took before it asks again, and it keeps its pace when it starts over.

**Other ways, wrong turns, and what is left.** A link that is slower than the group's own records can never carry a replica.

**Test.** `CatchUp.EndsOverALinkOnWhichEachChunkTakesLong`, and `sim --many-writers` with the usual chunks and checks.

**Cost.** A dead peer is noticed later on a slow link, after up to 20 s.
