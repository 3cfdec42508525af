# The replicas find their disks full when they next look, and refuse batches for a second. That is
# not the writer's silence: its stream must stay open, or the records that it holds would be late.
cluster
writer w grace=950ms
expect open w
run 500ms
send w
expect acked w 1
run 490ms
fill A B C
run 20ms
free A B C
send w
deny closed w for=900ms
expect acked w 2
