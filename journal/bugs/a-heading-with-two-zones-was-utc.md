# A heading with two zones was read as UTC

**Who found it.** An independent test of the clients.

**How it showed.** Summer rows under `Time (GMT/BST)` were an hour off, with no note.

**Cause.** The word GMT or UTC anywhere in a heading settled the zone.

**Fix.** Without an offset, a heading that also has another zone, "local" or "not" needs `--tz`.

**What the fix broke.** An independent test found that `EVT_TIME_UTC` was refused, since any short word in capitals that ends in T passed for a zone. The zones are now listed, and a second offset counts too.

**Tests.** `test_a_heading_with_two_zones_settles_none`.

**Cost.** Such a file is refused until it is given.
