# A spare joined before it saw that it was full

**How it showed.** A replacement ended, and the new replica's disk was then full. The marked test had begun to pass, but only by timing.

**Cause.** A replica measured its free space each second, and after writes to its log. A copy could fill the disk and end between two measurements.

**Fix.** It also measures after each file or base that it takes from a peer. That job is ahead of the one that ends the copy, on the same lane.

**Test.** `Newcomer.ThatItsLastFilesFillSaysSoAsSoonAsItHasThem`.
