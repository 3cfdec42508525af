# A feed of changes

## The problem

`watch` gives pictures, and no read followed records. A loop over `range` was exact through failures, but had two traps. It never saw a backlog. And a rename changed its selection: the loop had 946,104 records where one `range` with the same glob had 942,264.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who keeps the progress? | The directory, or the consumer | The consumer. Only a cursor that is stored with the output gives exactly once, and each change of a dataset's settings costs a term in every group. |
| What is a cursor? | A position for each group, or one for the dataset | One. Ranges are final and have one order, so an instant and a key cover moves and groups that are added later. |
| What is a partition? | Groups, or sensors by id | Sensors. A group's share would change with each move, and a dataset of one group could not be divided. The price is that each consumer asks every group. |
| Where does a batch end? | After so many records, or at the end of a span | At the end of a span, whose length follows the rate. Stopping a scan throws away the pages that it has read ahead. Only a burst is cut within its span. |
| How are new late records found? | The difference of two revisions, or a query by logging stamp | The query. A difference would read all of history, since a late record may be of any time. Files and sections already know the span of their logging stamps, so a quiet feed opens none. |

Late records use the same clock as final ones: after the final records up to T, the feed gives those that were logged by T. An entry is kept at least as long as the instant of its logging, so one check of the retention serves both.

The query is a new `Want`, and not only a new field. Release 0.8.0 would ignore a field, and give every entry again. It takes an unknown `Want` for a notice, whose answer the reader refuses.

## A share of its own

A node serves further pages of scans sixteen times as often as first ones, and a feed's spans are short, so nearly all its pages are first ones. Beside a rush of analysts it would have got almost nothing. So feeds have a queue of their own, which takes turns with that of all other scans. A lane of their own would have let them take a core from live work.

## Not done

A feed does not hold the retention.
