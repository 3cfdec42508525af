# The frontier waits out a writer's grace and no longer. An outage of the group does not count.
cluster
writer w grace=200ms
expect open w
send w
pause A B C
run 1000ms
resume A B C
send w
expect acked w 2
deny stable for=150ms
expect closed w
expect stable
