# The console rounded large numbers

**How it showed.** A counter of 123466013 read 123466000, on every label of its axis too. An event's 9007199254740993 ended in 992.

**Cause.** Plots showed seven digits, and only the picture kept the server's text of a number.

**Fix.** Records, events, and a summary's least and greatest keep the server's digits. A mean keeps its units and three decimals. An axis shows its ticks whole, and widens to fit.

**Test.** `test_large_numbers_keep_their_digits`.

**Cost.** None.

**What would not do.** One reviver for all reads would turn a summary's counts into text, and a channel may be called `count`.
