# As the first client reaches a replica, its peers' last Hellos are seconds old, and no more come.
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
run 3000ms
status
run 5ms
resume B
run 1500ms
heal
# By their times, the group would be three seconds slow.
expect stable within=1500ms
