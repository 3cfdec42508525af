# A node took up another authority's credential

**How it showed.** A credential of another cluster, copied over a running node's, was logged as `credential_reloaded`. Every client then refused that node.

**Cause.** A reload checked the file's name, role and expiry, and not who had signed it.

**Fix.** A reload verifies it against `ca.pem` first. If that fails, the error is logged and the old credential stays. Since both files are read together, a new authority and a new credential may be copied in either order.

**Test.** `ACredentialFromAnotherAuthorityIsNotTakenUp` in `tests/unit/runtime/security_test.cpp`.

**Cost.** None.

**What would not do.** The check leaves out dates. With them, a node whose clock is behind would ignore a sound renewal.
