# A misses the end of C's replacement, and the start of the next. Only A and B may then propose. B's
# disk is empty, and A's own config needs a quorum of the roster that C has left.
cluster nodes=5
replace C D
run-until-joint
hold * * Report
run 2ms
drop * A
allow * * Report
expect roster ABD
replace D E
expect roster ABDE
run 20ms
wipe B
power-off A C D E
heal
start A B C D E
status
expect stable within=10000ms
