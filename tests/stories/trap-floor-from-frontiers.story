# C has served a seal that A and B hold but do not know to be delivered. A new stream's floor must
# come from what they hold: one taken from their frontiers would let a record in beneath C's answer.
cluster
writer w
expect open w
send w
expect acked w 1
expect members ABC
drop * A RowUpdate
drop * B RowUpdate
run 40ms
send w
expect stable ahead=-3ms
pause C
kill w
allow * A RowUpdate
allow * B RowUpdate
writer v slot=2
expect open v
send v ahead=-30ms
expect acked v 1
resume C
expect whole C
