# A collector's credential could delete a group

**How it showed.** With `collector-0.pem`, which has only the role `reader`, a process at the collector's address had all three nodes erase group 0. A stable picture became `lost`.

**Cause.** A node accepted a greeting that named a collector, and so answered by dialling that address. Roles were checked only on accepted connections. Whatever came back on the dialled one was delivered, and `is_node` is true of collectors, so a `Drop` was obeyed.

**Fix.** Three rules, any of which would do. A greeting may not name a collector. A node never dials one. A client that dials one takes only a `ShareReply` or a status from it, and drops the connection at anything else; without that, a collector could have given a reader entries of the catalogue.

**Test.** `CollectorSecurityTest` in `tests/unit/runtime/security_test.cpp`, and `tests/system/test_roles.py`.

**Cost.** None. Readers still trust a collector's answers, as docs/security.md now says.

**What would not do.** Refusing the greeting alone mends the case that was seen, and leaves the dialled side unchecked.
