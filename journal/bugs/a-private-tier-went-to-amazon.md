# Some AWS config files sent a private tier to another server

**How it showed.** An endpoint in a `services` section, or beneath a profile's `s3 =`, was ignored. The tier went to the profile's general endpoint, or to Amazon's host.

**Cause.** Nested keys were dropped before a plain INI parser saw the file, and anything not found fell back on Amazon. A mistyped profile or path, a key in capitals and `[profile default]` did the same.

**Fix.** The files are parsed by the rules of AWS's command-line tool, and the endpoint is chosen in AWS's order. What may have been meant to name a server, but does not, is refused.

**Not taken.** Following `s3 = / endpoint_url`, as 0.7.0 did, would differ from AWS's tools. Obeying `ignore_configured_endpoint_urls` would move a working private tier to Amazon at the upgrade. Both are refused.

**Tests.** `S3Server.*`, and the fuzzer `aws_files`.
