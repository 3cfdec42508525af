# Reading field files

An archive is final, so a misread file is wrong for ever and a refused one costs a flag. Every choice below leans that way.

## Libraries

| Job | Chosen | Passed over |
|---|---|---|
| Numbers | `std::from_chars`, which is correctly rounded and 5% of an import's profile | fast_float: nothing left to gain |
| Cutting CSV | 60 lines of our own | libcsv is LGPL, and the program is linked statically. Cutting is the small part anyway: the work is finding the header, the time and the decimal mark. |
| Text | `iconv` | ICU's data is many times the size of the program's code. Guessing a code page from a few names is unreliable, so there is `--encoding`. |
| Captures | our own pcap and pcapng reader | libpcap would read the container, but TCP and IP fragments would still be ours to put together. |
| COMTRADE, C37.118 | our own | Debian and conda-forge have no COMTRADE library. |

A byte that is not text first became U+FFFD. That gave every Cyrillic channel of one real relay nearly the same name, and would
have merged the rows of sensors `Süd` and `Söd`. Spelling it as `\xFC` loses nothing and still guesses nothing.

## What counts as ambiguous

A file may settle its own question. One `25/11/2017` proves that the day comes first, and one `1,5` that the comma is decimal. With
no such row the import stops and names the flag. A number's size gives its unit only for 1995 to 2100: with 1990 as the lower end,
100 ns ticks since year 1 collide with nanoseconds since 1970.

The exception is `59.998` in a file with semicolons. It could be 59,998, but frequencies with three decimals are everywhere in this
field, so a lone point is a decimal point.

A column is text only if its first rows hold no number at all. The other way round, one `#DIV/0!` would quietly turn a channel into
words.

Three small tables were saved in 176 other ways (separators, encodings, titles, date spellings). None was misread. One ordinary form
was refused, a time column with no heading that is not the first, and now reads.

## All or nothing, and running again

The store has no transactions, and needs none here: every file is parsed before the first row is sent. A rerun must then offer the
same keys. Two ways were weighed:

- **Key by time**, with a counter for ties. Overlapping files would merge by themselves. But two files with different values at one
  time would clash only after half the rows were saved, and rows that share a time are real: one public export has every time thrice.
- **Key by content**: the session is the file's first second, and the sequence number a hash of its rows plus the row's number. Nothing
  can clash, and files in time order have rising keys, which need no look-up.

We took the second. It had a cost that we did not foresee: a rerun of 6 million rows ran at 40,000 a second, because a look-up had no
upper bound in time, and each round scanned to the end of the log. Bounding every archive's look-ups would have let a key that is reused at
another time be stored twice. So only a writer that promises not to do that gets the bound (`keys_fix_times`), and the rerun takes 6 s.

Keys alone left two holes. A file that had grown had a new hash, so its old rows were stored again; and nobody knew that an import had
died, so the next one could finish the archive around half a file. A hash in every row's key would close the first, but keys would no
longer be consecutive, which costs time and space in every import. Instead the directory notes each file's count, span and hash before
its first row is sent, and again after its last is saved. The first note lets a later file be cut into known rows and new ones, and
the lack of the second stops a finish.

## Speed

Pieces of 4 MB are parsed side by side. Whether a line end is inside quotes cannot be known without reading all before it, so each
piece assumes not, and is parsed again if the piece before it ends elsewhere. With written dates, a third of the profile was the
date; rows now reuse all of the last row's time but its seconds.

## Checks against other readers

- Every value of four public captures, 226,844 in all, agrees with tshark 4.0 to the digits that it prints. So do made-up streams in all
  16 number formats, under CFG-2 and CFG-3.
- Every value of nine public COMTRADE records equals python-comtrade's, and it reads our exports with the same values and times.
- With several rates, the step into a segment is at that segment's rate. Periods are summed in attoseconds.
