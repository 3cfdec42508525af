# A dead side stream costs the group no term, until a revision has to be final.
cluster
writer s kind=side grace=100ms
writer w every=1ms
expect open s
expect acked w 20
send s
expect acked s 1
kill s
deny new-term for=1000ms
await-revision w
expect revised within=200ms
expect whole A
