# A knows only of its own replacement, since cancelled, and B only of its own. C's disk is empty.
# So none may propose by its own config, and yet one must try.
cluster nodes=4
writer w every=2ms
expect acked w 20
pause D
replace A D
expect roster ABCD
run 20ms
pause A
cancel D
expect roster ABC
run 400ms
replace B D
expect roster ABCD
run 20ms
wipe C
power-off A B D
start A B C D
expect stable
