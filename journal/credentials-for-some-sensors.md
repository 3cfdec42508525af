# Credentials for some sensors

**The problem.** A reader could read everything, so a neighbouring utility could be given nothing.

**The certificate.** An extension on a reader's certificate would be ignored by a node of 0.6.0, unless it were critical, and then OpenSSL would refuse it in `serve` too. So its OU is not a role at all, and the globs are further parts of its subject.
Everything that does not know of guests refuses it, in any release, and only `serve` and `cert` call the function that accepts it.

| Where the limit is kept | Outcome |
|---|---|
| Nodes filter | They know ids and not names, and the catalogue itself would have to be filtered. Not built. |
| The reader hides other sensors from its catalogue | Streams would gain new sensors. But several reads make their own options inside, and each that forgot the limit would read everything. Not built. |
| **`serve` turns each request into ids** | Built. It selects from a copy of the catalogue that has only the guest's sensors, so not even a refusal depends on the others. A page is closed to guests unless its route says otherwise. |

`of(...)` is checked where it is compiled. Looking for it in the request's text was the first plan, but a condition is parsed in more than one way.

**The log.** The usual log drops lines past 20 a second, which a console exceeds. So each request writes its own line, and waits for it.

**Cost.** Each request of a guest fetches the catalogue's changes, and matches its globs against every sensor up to three times.
