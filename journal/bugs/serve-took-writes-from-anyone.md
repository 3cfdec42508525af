# `serve` took writes from anyone

**How it showed.** Up to 0.6.0 `serve` could only read, so it was safe to open one to an office, or to put one behind a proxy. With `POST /v1/write`, an upgrade would have let all those people write.

| Option | Outcome |
|---|---|
| Allow writes only on loopback | A proxy or a tunnel comes from loopback too, and nothing tells it from a local script. |
| Allow them only with TLS | Nobody could try the page on a local cluster. |
| **Without TLS, refuse unless `serve` is given `--allow-writes`** | Built. |

With TLS nothing changes: a client that has a writer's credential could always write to the nodes.

**Test.** `test_without_tls_it_only_reads_unless_told_otherwise`.
