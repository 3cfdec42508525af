# After a power loss A has an old disk, and C never had batch 2. They must not cut the stream
# without B.
cluster
writer w
expect open w
send w
expect acked w 1
back-up A
pause C
send w
expect acked w 2
power-off A B C w
restore A
start A C
writer standby
deny open standby for=1000ms
start B
expect open standby
run 5ms
send standby
expect acked standby 1
expect whole A
expect whole C
