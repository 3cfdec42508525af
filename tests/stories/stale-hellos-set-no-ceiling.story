# Long after a cold start, the first client reaches a replica whose peers' Hellos have waited.
cluster
expect stable
power-off A B C
run 1000ms
start A B C
run 1500ms
pause B
run 150ms
drop * B Hello
drop * A AskStatus
drop * C AskStatus
run 1500ms
status
run 5ms
resume B
run 5ms
heal
# By their times, the group would be over a second slow.
expect stable within=800ms
