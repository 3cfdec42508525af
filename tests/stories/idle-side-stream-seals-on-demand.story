# An idle side stream stores nothing and is not closed. It seals once, for whoever awaits a revision.
cluster
writer s kind=side grace=100ms
writer w every=1ms
expect open s
expect acked w 20
deny acked s 1 for=1000ms
deny revised for=100ms
await-revision w
expect revised within=20ms
deny acked s 2 for=1200ms
deny closed s
