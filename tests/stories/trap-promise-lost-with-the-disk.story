# A promises a term that closes w's stream, then loses its disk. If it copied from B and took up the
# old term again, A and B would ack a batch past the end that C has agreed.
cluster
writer w
expect open w
send w
expect acked w 1
drop C B
drop B C
drop A B
drop * w Committed
writer standby
expect open standby
pause C standby
wipe A
allow A B
start A
run 50ms
send w
deny acked w 2
resume C standby
heal
expect closed w
expect whole A
expect whole B
