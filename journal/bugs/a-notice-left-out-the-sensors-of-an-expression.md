# Notices left out the sensors that an expression names

**Who found it.** An independent test of the clients.

**How it showed.** `of()` used values that were known to have a wrong scale, with no notice. The console's download had none either.

**Cause.** Each notice looked only at the selected sensors, and the page for downloads asked for none.

**Fix.** One function gives the sensors that an answer is made of, and all three notices use it. A download has the headers, and a file that names any sensor in doubt.

**Tests.** `test_every_way_of_reading_gives_a_notice`.

**Cost.** One more picture for `at` with `of()`.
