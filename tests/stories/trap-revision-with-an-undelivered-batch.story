# One replica alone holds a side batch. No revision past it is final until its fate is known.
cluster
writer s kind=side
writer w every=1ms
expect open s
expect acked w 20
drop s B
drop s C
drop A B Fetched
drop A C Fetched
drop B A Fetch
drop C A Fetch
await-revision w
deny revised for=200ms
heal
await-revision w
expect revised
