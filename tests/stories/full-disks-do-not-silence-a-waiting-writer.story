# A writer with nothing new to send offers its refused batch again ever more seldom, and soon less
# often than once in its grace. Its polls must keep its stream open until there is room.
cluster
writer w grace=100ms every=20ms
expect open w
run 500ms
kill A B C
fill A B C
run 4000ms
start A B C
deny closed w for=4000ms
free A B C
deny closed w for=1000ms
expect stable
