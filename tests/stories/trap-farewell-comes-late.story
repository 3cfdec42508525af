# B's farewell is held up while B starts again, is verified by the other two, and works on. It then
# goes back to the disk that it had stopped with. A must not take the farewell now.
cluster
writer w every=1ms
expect acked w 20
drop C B
run 400ms
hold B A Farewell
stop B
back-up B
allow C B
start B
expect verified B
expect stable
kill C
expect stable
kill B
heal
run 5ms
restore B
start B
deny verified B for=1000ms
