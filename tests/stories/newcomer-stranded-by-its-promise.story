# Only the newcomer promises some terms, whose proposer then loses its disk. The others commit a lower
# one, which it can never accept. It may not propose, so it must get them to.
cluster nodes=4
writer w every=1ms
expect acked w 20
drop * D Fetched
replace A D
expect roster ABCD
run 50ms
drop B A
drop B C
kill C
start C
drop C B Wedge
drop C D Wedge
drop C A Wedge
run 200ms
wipe B
kill A C
start A C
allow C A Wedge
allow C B Wedge
allow B A
allow B C
start B
expect stable
heal
expect roster DBC
