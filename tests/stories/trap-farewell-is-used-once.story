# B stops cleanly, and A vouches for it. B then works on, crashes, and goes back to the disk that
# it had stopped with. A must not vouch for that again.
cluster
writer w every=1ms
expect acked w 20
kill C
run 300ms
stop B
back-up B
start B
expect verified B
expect stable
restore B
start B
deny verified B for=1000ms
