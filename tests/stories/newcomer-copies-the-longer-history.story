# C has let go of more than A and B when the retention is lengthened. C answers D first.
cluster nodes=4 retention=5000ms
writer w every=50ms
run 500ms
pause A
run 2100ms
resume A
expect whole A
pause B
run 2100ms
resume B
expect expired C ago=4300ms
retain 600000ms
run 100ms
expect keeps A
expect keeps C
drop A D Fetched
drop B D Fetched
replace A D
run 500ms
heal
expect roster DBC
expect keeps-all D within=10ms
