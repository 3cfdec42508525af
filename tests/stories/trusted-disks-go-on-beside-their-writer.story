# What a writer has seen is on B's disk, so B and C go on without A (S6, S7).
cluster power-loss=trust
writer w grace=60000ms
expect open w
send w
expect acked w 1
power-off C
send w
send w
expect acked w 3
power-off A B
start B C
send w
expect acked w 4
