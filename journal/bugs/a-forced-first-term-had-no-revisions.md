# A group whose first term was forced had no earlier revisions

**Who found it.** An independent test of the core.

**How it showed.** A node died while a new group formed. After the recovery, every earlier revision of the dataset was `expired` for ever.

**Cause.** Revisions began once every replica had said that it knew of them (L1). The dead one never had, so they began at its replacement, as after an upgrade.

**Fix.** A first term does not wait for the word of a replica that is absent. That one has no log to be wrong about.

**Cost.** None. A group that this has happened to stays so.

**Tests.** `AForcedFirstTerm.HasEveryRevision`.
