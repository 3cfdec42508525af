# A crowd of pictures took 4 GB

**How it showed.** A tester saw `serve` peak at 4.1 GB, which was noted as being for one request.

**Cause.** Run again, the peak (3.2 GB) comes with 200 requests at once, each for a picture of 8 MB. `serve` admits 1 GiB of pictures and answers the rest with 429. Each is held in turn as the groups' parts, a table and text.

**No fix.** It is bounded, and the memory is given back. `docs/http.md` now says what the limit comes to.
