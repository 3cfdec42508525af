# C misses batches that are acked, and so freed by their writer. It fetches them from a peer.
cluster
writer w every=1ms
expect acked w 5
drop * C
expect acked w 200
heal
expect members ABC
expect whole C
