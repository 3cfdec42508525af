# However long C has been slow, its group is as quick to drop B.
cluster
writer w every=1ms
disk C 20ms
expect acked w 2000
disk C 1ms
expect members ABC
pause B
expect members AC within=10ms
