# C stops with every batch, so nobody evicts it, but its row never reached the writer.
cluster
writer w
expect open w
expect members ABC
drop C w
send w
run 150ms
pause C
expect acked w 1
