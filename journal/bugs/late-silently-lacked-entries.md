# `late` silently lacked the entries that a restore had lost

**Found by** an independent test of restores.

**How it showed.** It listed a lost span, or a mended copy, as if it were whole.

**Cause.** It answers there on purpose, since gateways send their backlogs there, and nothing said what was missing.

**Fix.** The command, HTTP and Python give a notice for any span that starts before the loss ends. An entry is listed by its own time, so earlier spans are affected too.

**Other ways, wrong turns, and what is left.** Refusing would hide the backlogs, and would fail `late` with no span for ever.

**Test.** `test_a_dropped_dataset_does_not_give_way_to_an_old_drill` checks the command's notice.

**Cost.** A trailing field in the catalogue.
