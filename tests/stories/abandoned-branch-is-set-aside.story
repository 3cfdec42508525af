# A and C go through terms that B never hears of. Then C dies and A loses its disk, and the
# operator trusts B's. When C returns, its higher term must not undo what was saved since.
cluster
writer early
expect open early
send early
expect acked early 1
finish early
expect closed early
run 100ms
kill B
writer one slot=2
expect open one
finish one
expect closed one
writer two slot=3
expect open two
finish two
expect closed two
writer three slot=4
expect open three
finish three
expect closed three
kill C early one two three
wipe A
start A B
deny verified B
trust-disks
expect verified A
writer w slot=5 every=1ms
expect acked w 20
start C
expect whole C
expect acked w 200
power-off A B C
start A B C
expect stable
expect whole A
expect whole B
expect whole C
