# The peers have rewritten their early batches, so an empty replica copies files before it fetches.
cluster shape=tiny
writer w every=1ms
expect acked w 400
wipe B
start B
expect whole B
wipe A
start A
expect whole A
