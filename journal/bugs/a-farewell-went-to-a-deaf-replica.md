# A farewell went to a deaf replica

**Who found it.** An independent test of the core.

**How it showed.** Beside a replica that could send but not receive, a clean restart of a second stopped the group until an operator acted.

**Cause.** The farewell goes to one peer (S4), which was the one that had been heard last.

**Fix.** A Hello lists the peers that its sender does not hear. The farewell goes to one that hears, and then to a member.

**Cost.** Four bytes in a Hello. A cut that is only moments old can still take a farewell; two keepers could each vouch for another heir.

**Tests.** The story `a-farewell-avoids-a-deaf-replica`.
