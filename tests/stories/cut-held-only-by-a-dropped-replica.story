# A batch reaches only the newcomer, whose report puts it within the cut of the very term that
# cancels the replacement. The roster must fetch it from a replica that is no longer one of its own.
cluster nodes=4
writer w
expect open w
drop D * RowUpdate
replace A D
expect verified D
run 50ms
drop w A
drop w B
drop w C
send w
kill w
drop * * Hello
power-off A B C
start A B C
disk C 5ms
cancel D
run 50ms
allow * * Hello
expect roster ABC
expect whole A
