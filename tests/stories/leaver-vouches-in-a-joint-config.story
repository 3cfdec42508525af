# A dies as the config becomes joint, so the replacement cannot end. C vouches for B's disk (S4).
cluster nodes=4
writer w every=2ms
expect acked w 20
replace C D
run-until-joint
kill A
run 400ms
expect stable
stop B
start B
expect stable ahead=10ms within=500ms
