# A true frame passed for a repeat of its `future` twin

**How it showed.** A tracked device with steady values was 150 ms ahead for a few frames, beside a pair or while it was being measured. The true frames of those times were in no picture, and in no total.

**Who found it.** A reading of the code.

**Cause.** A frame went on to [a spare key](a-near-false-time-took-a-true-key.md) only if its values differed from those of the entry that had its key.

**Fix.** It also does if that entry is `future`, and the frame came when its time was due, by about the same correction. The other of a pair may not find the false frame `future`,
but then that frame is either still early or corrected much further, so it keeps its one key.

**Tests.** `NearFalseTime.CostsNoneThatHasItsVeryValues`, `NorWhileTheClockIsBeingMeasured`, and `ThatComesTwiceIsLoggedOnce` for the other side.

**A bug of the fix.** A second tester restarted and paused a pair, and hundreds of `future` frames were logged again as `late`. A repeat had lost its mark of having come early on its way to the spool, and a frame that is held up comes when it is due too.
The mark is now kept, and the gateway must also have seen that clock come back (`IsLoggedOnceThoughOneOfAPairHearsItOnlyWhenItIsDue`).

**Cost.** A false frame that is held up until it is due, just as a clock of its group comes back, is taken for the true one.

**What we took for impossible.** To a gateway that has not heard the false frame, as after a restart or a takeover in between, the true one looks just like a copy that was held up. It was taken for that, and its time and values were in the late log, as `future`.
Such a frame is now kept, and `NearFalseTime.NorIfItsSuccessorHasNotHeardIt` passes. The price is that a copy which really was held up is both `future` and saved (`IsAlsoKeptAsATrueFrameIfOneOfAPairHearsItOnlyWhenItIsDue`). Its first draft passed: a lone gateway that has measured the clock gives a false frame another key, so the test needs a pair.

**Not changed.** If the twin was saved, with its step taken out, a frame with its time and values is a repeat of it. Two gateways' corrections may differ by as much as such a step, so each frame could be stored twice.
