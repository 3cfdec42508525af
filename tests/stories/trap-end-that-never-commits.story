# A term that would close w's stream after batch 1 is installed nowhere but perhaps at its proposer.
# The stream goes on, so nobody may have dropped batch 2 or told w that it is lost.
cluster
writer w
expect open w
send w
expect acked w 1
drop A B Install
drop A C Install
drop B * Install
drop C * Install
writer standby
run 5ms
kill standby
send w
deny closed w for=20ms
pause A
heal
run 200ms
resume A
writer v
expect open v
run 5ms
send v
expect acked v 1
expect whole A
expect whole B
expect whole C
