# A repair copied from itself, and forgot the damage

**How it showed.** The scrubber found a damaged block that no peer had by that name. Soon it was neither mended nor named by `status`.

**Cause.** A replica was in its own list of peers, so it adopted its own base. Any adoption then cleared the list of damaged files.

**Fix.** The list leaves the replica out. An adoption forgets only the files that the new base does without.

**Tests.** `test_repair.py`, and `Damage.ThatAPeersBaseSharesStaysNamed`.

**Cost.** If every copy of a file is damaged, whole bases are tried again and again, at pauses that grow to a minute.

**Wrong guess.** `Base::keeps` cannot tell which files stay: it goes by spans, and a peer's block of another name covers the same one.
