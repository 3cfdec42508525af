# A write in another format got 200, and saved nothing

**How it showed.** `POST /v1/write` answered 200 to gzip, a JSON array or line protocol, with `invalid` for each line. An agent that looks only at the status counted the records as delivered.

**Cause.** The status was 200 once every line had a verdict, and `Content-Encoding` was not read.

**Fix.** The body is decompressed and split before a gateway opens (`src/web/write_body.cpp`). One that is damaged, too large once decompressed, or without a readable record is refused whole.

**Not taken.** A limit on the ratio of compression: repeated records rightly compress several hundred times. The limit on the decompressed size bounds the work by itself.

**Tests.** `unit-web`, `test_http_writes.py`, and the fuzzer `write_body`.
