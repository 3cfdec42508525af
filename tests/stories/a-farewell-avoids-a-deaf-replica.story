# A hears nothing, and is the peer that B has heard last. B's farewell must go to C all the same.
cluster
writer w every=1ms
expect acked w 20
drop * A
run 1000ms
drop C B
run 150ms
stop B
allow C B
start B
expect verified B
expect stable
