# An idle group has no writer to pass its rows on. A and C each take the other for a straggler, and
# B hears both.
cluster
expect members ABC
drop A C
drop C A
run 500ms
deny epochs B 40 for=2000ms
expect stable
