# Late records are in files of their own by the time that an empty replica and a newcomer copy them.
cluster nodes=4 shape=tiny
writer s kind=side every=2ms
writer w every=2ms
expect acked s 300
wipe B
start B
expect whole B
replace A D
expect roster DBC
expect whole D
power-off B C D
start B C D
expect acked s 900
expect whole C
