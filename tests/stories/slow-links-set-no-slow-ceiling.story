# Every clock is right, but as the group starts its Hellos are 400 ms old when they arrive.
cluster
expect stable
power-off A B C
delay 400ms
start A B C
status
expect stable within=30000ms
delay 0ms
run 1500ms
# By their times, it would be that much slow for another 2.5 s.
expect stable within=250ms
