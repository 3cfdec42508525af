# C hears only B, and reaches only A. Its terms would stop A, and could never end.
cluster
writer w every=2ms
expect acked w 20
drop A C
drop C B
drop w C
run 1000ms
writer s slot=2
drop s A
drop s B
deny new-term for=1500ms
