# Open requests outlived their rights

**Who found it.** An independent test of access.

**How it showed.** A revoked credential went on writing and reading through open requests. A guest's waiting read showed a sensor that had been renamed away, and so did its `/v1/late` while the directory was down. Refusals of revoked credentials were not logged.

**Cause.** Rights were checked when a request came, and by two streaming pages.

**Fix.** `Response::check_rights` runs before a body is handed over, before each piece, and before the end or the refusal. For a guest it confirms the catalogue first. A timer cuts a connection whose credential is revoked while it waits.

**Tests.** `test_rights.py`.

**Cost.** A guest's answer asks the directory once for each piece, or its groups once that has been silent: waiting for it each time made downloads thirty times slower. A stream goes by the news that its reads bring: the first version asked the directory too, and an independent test showed that its outage then ended healthy streams. The lines of a body that had come whole before the revocation are still saved.
