# A revoked HTTP write went on saving its lines

**How it showed.** A group was paused while a `POST /v1/write` was open, and the client's credential was revoked. When the group came back, all 600,000 lines were stamped and saved. The log called the request denied.

**Who found it.** An independent test of the guards.

**Cause.** Rights were checked as the body was handed over, and as answers were sent. In between, a line can wait in the request's gateway for a minute, and that gateway knew only the server's own credential.

**Fix.** The gateway asks for the client's right before each turn, and stops for good once that fails. Every stamp is made in a turn, so this covers each place where a line can wait. A stopped gateway begins no registration either.

**Not taken.** A check before each `append`: the lines are already in the gateway while it waits for its group.

**Test.** `test_rights.py::test_lines_that_wait_are_not_saved_once_it_is_revoked`. Without the fix it saved 3 of 3 lines, and 300,000 of 300,000.

**Cost.** One look at the list of revocations for each turn of a request's gateway. A batch or a registration that had been sent before the revocation can still take effect.
