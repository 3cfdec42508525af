# `status` missed a client's expiry

**Who found it.** An independent test of access.

**How it showed.** A gateway's credential expired the next day, with no warning. Nor was an entry of `revoked` with a wrong digit shown.

**Cause.** Only nodes told of their own credentials.

**Fix.** `status` also goes by the register, the certificates beside it, its own credential and the directory. `serve` has the metric.

**Tests.** `test_status_tells_of_expiries_and_of_empty_revocations`.

**Cost.** None.

**What is left.** On a machine without the register, `status` says that it cannot see the credential of a gateway that is not connected; the gateway's own metric does. Nodes could tell of their visitors, but a session keeps its old certificate after a renewal, so that warning would never end.
