# `/v1/late` ignored its revision

**Who found it.** An independent test of HTTP.

**How it showed.** The page named the revision in its header, and listed later records.

**Cause.** All pages took the same parameters.

**Fix.** `late` and `gaps` refuse the two that their commands lack.

**Tests.** `test_pages_with_no_late_view_refuse_a_revision`.

**Cost.** A client that sent them gets 400.
