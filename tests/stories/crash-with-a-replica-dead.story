# C is dead. The processes of B and A crash in turn, and each vouches for the other's disk (S5).
cluster nodes=4
writer w every=2ms
run 100ms
kill C
expect members AB
kill B
start B
expect stable ahead=10ms within=300ms
kill A
start A
expect stable ahead=10ms within=300ms
kill B
run 1000ms
start B
expect stable ahead=10ms within=500ms
replace C D
expect roster ABD
expect whole D
