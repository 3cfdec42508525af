# With C dead, B stops cleanly just as A has begun a term, and later as B has begun one. A vouches
# for it all the same.
cluster
writer w every=1ms
expect acked w 20
kill C
run 400ms
drop * B Wedge
drop * B Open
writer second slot=2 every=1ms
run 5ms
stop B
run 5ms
heal
start B
expect verified B
expect acked second 5
drop * A Wedge
drop * A Open
writer third slot=3 every=1ms
run 30ms
stop B
run 5ms
heal
start B
expect verified B
expect acked third 5
start C
expect whole B
