# A damaged manifest lost a pin

**Found by** an independent test of the tier.

**How it showed.** The newest manifest was damaged after a restore. The source then deleted the pinned objects.

**Cause.** The version before stood in, silently. A pin was put in two versions for this very case, but the first had only the snapshot, and the restored group gave that up as soon as it ran.

**Fix.** Each version is stored twice before its change counts. A pin is whole in both its versions, and its holder checks it every 10 s and puts it back. If both copies of a manifest are damaged, `status` says so.

**Other ways, and wrong turns.** Refusing to go on past a damaged version would stop the cuts until an operator deleted it, which loses the same change.

**Test.** `ChainTest.NoChangeIsLostWithOneObject` and `DeletionTest.APinThatItsSourceHasLostIsPutBack`.

**Cost.** One more write for each change of a manifest. Release 0.7.0 ignores the second copies.
