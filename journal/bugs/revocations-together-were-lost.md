# Revocations that were made together were lost

**Who found it.** Independent tests of access and of the operator's tools.

**How it showed.** Six `cert --revoke` at once all exited 0, and most credentials still worked. Credentials that were issued together were missing from the register.

**Cause.** Each command read a file, changed it and replaced it, with no lock.

**Fix.** `cert`, `init` and `local up` take turns at the cluster file's folder, and the register is changed under a lock on the authority's key. A cluster file that is a link is replaced behind the link, which was one more way to revoke nothing.

**Tests.** `test_commands_that_run_at_once_lose_no_credential`.

**Cost.** Such commands wait for each other.
