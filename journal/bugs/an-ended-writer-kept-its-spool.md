# A writer that had ended kept its spool from the next

**Found by** an independent test of the spools.

**How it showed.** A closed Python writer with a live receipt, or an idle `write` that had lost its slot, kept its folder locked. The next run waited 5 s and went on, so the older values were saved last, or late.

**Cause.** The lock went only with the `Gateway` object, and `write` looked at its gateway only while a line lacked an answer. A forked child shared the lock too. A run that had stopped could also take on its successor's folder, and refused the spooled records that were in its lines.

**Fix.** `finish` frees the folder, and so does losing the slot. A stopped gateway judges nothing more and inherits nothing. A child drops the lock at the fork. If the last run hangs, the next links its files and sends them first; their keys keep them from being stored twice.

**Cost.** An idle `write` with a slot asks its gateway's thread for its state up to 20 times a second.

**Tests.** `test_the_next_run_sends_first_what_an_idle_one_has`, and the three after it in `test_spools_of_callers.py`.
