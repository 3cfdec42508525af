# A and B held batch 2, and both lose their disks. C must not carry on as if it had never been.
cluster
writer w
expect open w
send w
expect acked w 1
pause C
drop * C
send w
expect acked w 2
kill w
wipe A B
heal
resume C
start A B
writer standby every=1ms
deny acked standby 1 for=2000ms
