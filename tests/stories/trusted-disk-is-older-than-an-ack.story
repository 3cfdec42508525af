# The disks are trusted, but B's goes back to a copy from before some batches that only it and A
# had. Their writer is still there, so B and C wait for A (S7).
cluster power-loss=trust
writer w grace=60000ms
expect open w
send w
expect acked w 1
run 50ms
back-up B
power-off C
send w
send w
expect acked w 3
power-off A
restore B
start B C
send w
deny verified B for=6000ms
start A
expect whole B
