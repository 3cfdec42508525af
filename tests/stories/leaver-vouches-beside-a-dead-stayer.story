# C is leaving, and D has yet to catch up. A dies, so only C can vouch for B's disk (S4, S5).
cluster nodes=4
writer w every=2ms
expect acked w 20
pause D
replace C D
expect roster ABCD
run 50ms
kill A
run 400ms
stop B
start B
expect stable ahead=10ms within=500ms
kill B
start B
expect stable ahead=10ms within=500ms
