# Between sites, a standby took over at each hiccup

**Who found it.** A review of the checks that had been eased. `test_far_members_stay_until_their_site_is_cut_off` had stopped counting epochs beside a standby.

**How it showed.** On a busy machine, a group with round trips of 30 ms had up to 19 terms in 3 s. Each stopped it for far longer than the stall of 10 ms that caused it.

**Cause.** The patience with replicas allowed for distance (V6), and that with a pair's writer did not.

**Fix.** Both have the same allowance. The test counts beside the standby again.

**Cost.** Between sites, pictures wait 20 ms plus two round trips for a dead gateway, and not 10 ms. The story of a lost site keeps its bound.

**Tests.** That test, and the story `a-standby-in-another-site-starts-no-term`.
