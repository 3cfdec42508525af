# A second slot logs and leaves while the sensors' writer hears of no config. Its acks go on, and the
# first config that reaches it must still show the rival, though no node remembers making it (L5).
cluster nodes=4
writer w every=2ms
writer s kind=side every=2ms
expect acked w 10
expect acked s 10
deny sees-rival w for=50ms
drop * w Committed
writer r kind=rival
expect open r
send r
expect acked r 1
finish r
expect closed r
expect acked w 100
deny sees-rival w for=50ms
wipe B
start B
expect whole B
replace A D
expect roster DBC
expect whole D
power-off B C D
start B C D
expect new-term
heal
expect sees-rival w
expect revised
