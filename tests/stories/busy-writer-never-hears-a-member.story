# C keeps up, so nobody evicts it. Its rows can reach the writer only by way of its peers.
cluster
writer w every=1ms
expect acked w 20
expect members ABC
drop C w
expect acked w 200 within=300ms
