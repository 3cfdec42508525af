# As trap-old-roster-after-two-replacements, but B has lost its disk, and its memory of leaving.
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
power-off A B E
wipe B
restore A
drop D A Hello
drop D * Committed
start A B C
deny verified C for=3000ms
heal
start E
expect whole A within=10000ms
status
expect stable
