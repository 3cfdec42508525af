# Tests that were marked `alone` were not

**Who found it.** A review of why CI had refused two submissions by chance.

**Cause.** They ran four at a time, beside the sanitizers' builds, which share their disk. And a test was admitted while cores waited for that disk.

**Fix.** They run one at a time, after every build and a `sync`. Waiting for the disk is no room. No limit of any test changed.

**Cost.** About a minute and a half of CI.

**Test.** `test_waiting_for_the_disk_is_no_room`.

## The two terms between sites

`test_far_members_stay_until_their_site_is_cut_off` once saw two terms, while a large file was being read beside it. We guessed that a stalled disk stops the frontier, and that the standby blames the writer for that. It does not. In the test's own set-up we paused each party eight times, for 30 to 300 ms:

| Paused | New terms |
|---|---|
| All three nodes; the two near ones; the standby; nobody | None |
| The first gateway | One, at the first pause of 100 ms. It was the standby from then on. |

So a takeover needs the writer itself to stall for about 80 ms, or the test's relays, which are threads of one Python process. That takeover is right. The test needs a quiet machine, as its mark says, and now gets one. The failed run's logs are gone, so which of the two stalled is not known.

## A lost site's copies, on crowded cores

`test_a_site_is_lost_under_load_and_gets_its_copies_back` failed once, in a run whose admission of tests was switched off. Six copies on nine cores failed 2 of 12 times with the new code and none with 0.10.0, which looked like a regression. With the cores swapped it was none against 9 of 12. Both releases send the same bytes through the test's relays, whose one Python process needs up to 0.9 of a core. Once it falls behind, the sites are cut off from each other.
