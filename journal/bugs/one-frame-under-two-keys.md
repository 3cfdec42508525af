# One frame under two keys

**How it showed.** It was found by reading the code, and then reproduced. A frame whose key stands for another frame gives way to a second key, and a spool may have it under both.
Release 0.6.0 made that key from the frame's time, and this release makes it from the frame's content. After an upgrade, the first copy was saved under its content key, and the second under its old one.

Two more of the kind were found beside it.

- An upgraded standby asked only which of its keys had verdicts. That does not show a frame which an old writer has saved under an old key, so the standby logged it as `late` too.
- `import` of a stranded spool told repeats by their keys, so it took both copies, of either release. It also dropped a frame that differed from another only in its STAT.

**Fix.** An old key is replaced by the content key as the spool is read, so the two copies are one record, and every rule for repeats applies.
A look-up with a content key always asks for whole verdicts. `import` takes a frame under a second key for a repeat of one with the same content.

| Considered | Why not |
|---|---|
| Looking up the content key too, for a frame under an old key | Two look-ups that are under way together would both find nothing. |
| Replacing every key that is made from a time | That is still the usual key of a frame between two reports, so the other of a pair would store it again. |

**Tests.** `FrameInAnOldSpool`, `FrameThatAnOldReleaseGaveAnotherKey.IsNotLoggedByAnUpgradedStandby` and `StrandedSpool`.

**Cost.** A standby's look-up is slower while it has a frame that repeats a time. And one case cannot be told from the spool: an early frame of a sensor that counts no reports has the same key whether or not it gave way.
If it did, and is also there under its first key, it may be logged as `future` twice. No picture shows either entry.
