# A shorter retention deleted a former hold without asking

**Found by** an independent test of the retention.

**How it showed.** A fault was held while the records around it expired. The retention was made `forever`, and the hold dropped. A new finite retention then deleted the fault with no `--yes`.

**Cause.** The command read at the new edge, and took `expired` there to mean that nothing older was kept.

**Fix.** If the retention has ever been lengthened, each replica is asked for its spans. The command asks if any has an unheld span beneath its group's latest horizon and the new edge, or does not say. That also covers a span that only one replica has. The question about rollups now comes before `--class` changes anything.

**Other ways, and wrong turns.** Reading at each hold that the catalogue ever had would have missed the spans of a replica that was away.

**Test.** `test_it_asks_about_a_former_hold_beyond_an_expired_span`.

**Cost.** It also asks while a replica is down, or if such a span has no record.
