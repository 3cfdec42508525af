# One stall must not leave the group on two disks for long.
cluster
writer w every=1ms
expect acked w 1500
expect members ABC
pause C
expect members AB within=10ms
run 20ms
resume C
expect members ABC within=30ms
