# Times of day had the wrong day

**How it showed.** `import` stored CSV rows 24 hours early, with exit 0: a sensor whose first row was past midnight, and all rows past midnight if any two were swapped.
On the night of summer time they were an hour late. And after a first date such as `2017-05-10`, `05/11/2017` was taken for November.

**Who found it.** A tester.

**Cause.** Each sensor's days were counted by itself, and "cannot tell" meant "no midnight". A day was 24 hours. The search for the order of day and month ended at a first date that showed its own.

**Fix.** The file's order decides, and each sensor's own only if they all fit together. Any other file with a step of over twelve hours is refused. A day is added on the wall
clock. A date that could be read in two ways is refused unless its order was settled.

The first fix took any scattered sensor as proof that the file was one sequence, and a step back through midnight as a rise of 24 hours. A second tester
found two files that it made wrong. The file's order now needs a sensor whose own order bears it out, or a span of under twelve hours.

**Tests.** `Csv.TheDayOfEachSensorsRowsIsFoundOrRefused`, `Csv.TimesOfDayFollowAChangeOfTheClocksAfterMidnight` and `Csv.AFirstDateThatShowsItsOrderSettlesNoOther`.

**Cost.** A shuffled file of times of day that spans over twelve hours must be sorted first.
