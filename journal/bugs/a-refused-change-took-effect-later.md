# A change that was refused took effect later

**Who found it.** An independent test of the core.

**How it showed.** A request lay in a cut link. Its second copy went by another replica and was refused. When the link healed the first was applied: a retention of 1 s overrode a later `forever`, and deleted history.

**Cause.** The directory remembered only requests that had made an entry. Passing requests on through cut links made this easy to meet.

**Fix.** A client that has sent a request more than once, and is told that it made no entry, withdraws it. That is an entry with no edits, and only then does the verdict stand. If another copy took effect first, the command succeeds.
A replica passes on no request of a client that cannot withdraw.

**Options.** Remembering refusals in memory fails when the writer changes. Logging all of them would grow the catalogue with each script's start.

**Cost.** One more entry, in that rare case. Registrations, a gateway's lateness and firings are not withdrawn, since their senders go on wanting them.

**Tests.** `ALateCopyOfARequest.*` and `Client.ARefusalOf*`.
