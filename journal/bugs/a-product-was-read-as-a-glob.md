# A product was read as a glob

**Who found it.** An independent test of the clients.

**How it showed.** `events --where 'V*2 > 150'` listed the events of the channel `V2`, and none of twice `V`.

**Cause.** A text was a glob whenever it matched any channel.

**Fix.** If it is also a product that fits one of the sensors, `events`, `--rank` and `trigger add` refuse it, and give a spelling for each meaning. A channel with exactly that name is still meant. If the second meaning comes only with a later sensor, a follower now watches both, as a trigger did already.

**Not taken.** Preferring the product. That would silently change what a documented glob means.

**Test.** `test_a_product_is_not_taken_for_a_glob`.

**Cost.** Such a condition must be written `V * 2` or `V**2`.
