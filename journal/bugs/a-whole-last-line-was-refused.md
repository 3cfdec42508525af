# A whole last line was refused

**Who found it.** An independent test of [the fix for tables](tables-were-misread-without-a-word.md), and a run over the usual variations of files.

**How it showed.** A column `101`, `100`, `99` with no last line end was refused as cut short.

**Cause.** Only the numbers of digits were compared.

**Fix.** A cut makes a whole number ten times smaller, so one that is nearer to those above it as it stands is whole. So are a zero among whole numbers, and a number with a whole exponent. If the values above differ in length, there must be 20 of them for a refusal, since a few may all be longer by chance.

**What the fix broke.** An independent test found that `1.320e+005` passed for whole without its last digit. The exponents are now compared.

**Tests.** `CsvDoubts.AShorterNumberThatNoCutExplainsIsWhole`, `CsvDoubts.OneThatMayBeIsAGuess`. COMTRADE had the check but no test, and now has `Comtrade.AValueThatIsCutShortInTheLastLineIsRefused`.

**Cost.** A cut value in a short table of uneven numbers is now a guess, which an archive announces and an amendment refuses.
