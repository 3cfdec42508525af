# C starts with its clock far behind, and has no peer's to hold against it.
cluster
writer w every=20ms
expect acked w 2
kill C
clock C -30000ms
drop * C RowUpdate
start C
deny refused w for=1000ms
