# D misses the end of its own joining, and the start of the next replacement. Only A and D may then
# propose. A's disk is empty, and by D's own config D may not.
cluster nodes=4
replace C D
run-until-joint
hold * * Report
run 2ms
drop * D
allow * * Report
expect roster ABD
replace B C
expect roster ABDC
run 20ms
wipe A
power-off B C D
heal
start A B C D
status
expect stable within=10000ms
