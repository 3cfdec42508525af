# One replica is no majority. Nothing is acked or stable until a second holds the batch.
cluster
writer w
expect open w
pause B C
send w
deny acked w 1
resume B
expect acked w 1
