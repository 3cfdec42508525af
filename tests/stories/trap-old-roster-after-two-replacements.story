# C is replaced while it is dead, and then B, which deletes its data. A goes back to a backup from
# before both. A, B and C look like the first roster with one empty disk, but must not carry on.
cluster nodes=5
writer w every=2ms grace=100ms
expect acked w 5
back-up A
kill C
replace C D
expect roster ABD
replace B E
expect roster AED
run 300ms
kill w
power-off B D E
restore A
start A B C
deny verified A for=3000ms
start D E
expect whole A within=10000ms
status
expect stable
