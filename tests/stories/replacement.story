# A dead replica is replaced under load. Then the newcomer can stand in for another.
cluster nodes=4 shape=tiny retention=200ms
writer w every=1ms
expect acked w 400
kill A
replace A D
expect roster DBC
expect whole D
kill B
expect stable
