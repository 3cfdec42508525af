# A port without the guard

**How it showed.** By reading. Nodes and `serve` each had their own check against listening beyond loopback without TLS. `publish` had none, so it gave a TLS cluster's data to anyone.
All three took a host name for every interface.

**Choice.** `guarded_address` is the one way from a configured address to one that serves a cluster's data. The caller says whether its port asks for a credential. `publish` cannot, so it needs `--insecure`.
Asking for `insecure = true` in the cluster file instead would have made one estimator's port a setting of the whole cluster.

A name now means its own address, except for a node or collector. Their address is where others reach them, and Debian gives a machine's own name the address 127.0.1.1, so binding only that would cut off a cluster that upgrades.

`simulate`, the benchmark's coordinator and a gateway's UDP inputs serve no cluster's data, and are as they were.

**Also.** Answers lacked `Date`, a whole URL as the target was refused, and a monitoring page ended without `close_notify`. The host of a whole URL outranks the `Host` header, so the check against rebinding looks at it.
The first version gave the whole URL to Boost.URL. Fuzzing found within seconds that version 1.81 fails an assertion on `a:>`, which would have stopped a node, so the host is taken off first.
No connection changed its TLS key, though AES-GCM allows 2^24.5 full records for one. Each end now changes its own by a count of bytes and writes, which needs no clock. Once `SSL_key_update` is called, OpenSSL reports a handshake
until the next write, so a session that waited for that to end before writing would have stopped for good.

**Cost.** `publish` at another address than loopback needs a flag, and `serve --listen NAME` may need `0.0.0.0`.
