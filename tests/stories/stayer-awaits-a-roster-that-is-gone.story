# A misses the end of C's replacement, and the start of the next. Only A and B may then propose. B's
# disk is empty, and A's own config needs a quorum of the roster that C has left.
cluster nodes=5
replace C D
run-until-joint
drop A * Wedge
drop B * Wedge
run 20ms
drop * A
allow B * Wedge
expect roster ABD
replace D E
expect roster ABDE
run 20ms
wipe B
power-off A C D E
heal
start A B C D E
expect stable within=10000ms
