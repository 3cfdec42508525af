# A pair that restarted in one outage sealed past its gaps

**Who found it.** An independent count of frames through restarts and outages.

**How it showed.** Each gateway of a pair was restarted in turn while the group was down. The first took the group, and the frames that only the second had heard, during the first one's restart, were `late`.

**Cause.** A gateway told the group only since when its present run had heard. Its spool and the gap after that counted for nothing.

**Not fixed. What was tried.** One of a pair that has a former run's records says that it has heard since those. When it gets the stream, and the frontier is from before its own start, it writes only them, seals no further, and leaves the stream as a kill would.
The other does the same, and then the one that has heard for longer goes on. No message or rule of the group changes.

**Considered.** Handing the standby's records to the writer, as for causes. The writer would not know how long to hold its seal for them.

**Why it was undone.** It passed ten runs on real processes, and then three checks failed it.

- A stream that is over a second behind has its grace extended by 5 s. So an independent test waited 6.5 s for the first picture, and not 0.6 s.
- The same test still had 95 to 197 late frames in 6 runs of 15. Which gateway gets a stream that was left is a race, which was not traced.
- The simulator's seeds 886 and 989 broke P12. With no outage at all, a gateway left its stream and then stood by for it for a whole grace.

**What to try next.** Let each `Open` list the spans that its gateway has heard, and let the group tell the writer how far it may seal. That is a change of the protocol.

**Why no simple rule will do.** A sensor's records must be stamped in order, and each gateway has some that fall between the other's. So either the stream changes hands once for each restart, or the records do. Both need the writer to hold its seal for a gateway that may be dead, which is what broke P12 above. The promises state the exception.

**Test.** `PairThatIsRestartedInAnOutage.*`, which is expected to fail.
