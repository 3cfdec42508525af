# Tables were misread, with exit 0

| The table | Was read | Now |
|---|---|---|
| A UTC stamp beside a local date and time | By the local pair, hours off | Asks for `--time` |
| `date,start,end` | All at midnight, since clocks were known only by name | Asks for `--time`, by their content |
| `Sample,Elapsed [ms]` with `--time-unit` | With the first column as the time | Asks, unless a name or the lack of a rival shows it |
| Times such as `"1,000"` | As 1, since a time took either mark | By its column's mark, or the table's; else asks for `--decimal` |
| `#VALUE!,18000,` | As a remark | Is refused with its line |
| A STAT of -32768 | With no flag and no note | Is a signed word. A STAT that is no word gets a note. |
| A STAT in hexadecimal with no `0x`: `8000`, `21E0` | As eight thousand and as 21, so bad data had no flag | Is hexadecimal if the first rows all have four digits and one shows it. A later word that is spelled otherwise is refused with its line, as is `4E0` or `00008000`, which a tester found to pass. |

**Tests.** `csv_test.cpp`, from `ATableWithTwoTimesAsksWhichIsMeant` on, and `test_a_tables_times_are_right_or_it_is_refused`.

**Cost.** Some tables that happened to be read rightly now need `--time`.

**Wrong guess.** That the table's decimal mark could simply rule the time. Programs write times with a point beside readings
with a comma, so the time's own column is asked first.

A STAT whose every word is four digits with no letter and no leading zero stays decimal: 8688 is the everyday word `0x21F0`, and nothing tells it from `0x8688`.
