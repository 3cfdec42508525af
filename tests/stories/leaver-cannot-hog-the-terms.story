# A has not heard that it is to be replaced, so it proposes; but the reports show that it may not.
# It must let another try.
cluster nodes=4
writer w every=1ms
expect acked w 20
pause A D
replace A D
expect roster ABCD
power-off A B C D
start A B C D
expect stable within=200ms
