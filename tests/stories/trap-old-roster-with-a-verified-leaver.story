# As trap-old-roster-after-two-replacements, but C is only cut off while it is replaced, so it is
# still verified. That must not outweigh what B remembers.
cluster nodes=5
writer w every=2ms grace=100ms
expect acked w 5
back-up A
drop C *
drop * C
replace C D
expect roster ABD
replace B E
expect roster AED
run 300ms
kill w
power-off B D E
restore A
heal
start A B
deny verified A for=3000ms
start D E
expect whole A within=10000ms
status
expect stable
