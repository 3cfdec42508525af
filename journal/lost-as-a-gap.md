# Reading a lost span as a gap

After a restore from a tier, every span that crossed the failover was refused for ever. Sixteen lost seconds made that year's trend unreadable.

| Option | Why, or why not |
|---|---|
| Have nodes skip their refusal | The least code. But a forced recovery concerns one group, so the answer would have other groups' records of the span, and some of that group's. Effects could lack their causes. |
| Have each caller read the pieces | A summary's windows cannot be cut, and ranges, events, gaps, matrices and expressions would each need the same loop. |
| **The reader names the catalogue's lost spans in each question** | One place in the reader, and two in a node. Every group leaves out the same instants. |

A node ends a page of a range where a lost span begins, and gives the span itself as one empty page. So stored runs, which may reach outside their page, need no new rule. A picture within the gap is that of the gap's start, so whatever begins from a picture needs none either.

A node still refuses a lost span that the question does not name, as when the directory has yet to hear of a forced recovery. A release that does not know the field refuses too.

A rollup cannot be split. Rather than refuse the year's trend again, the gap grows to whole steps there.
