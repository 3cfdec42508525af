# A and B are lost with their site. D and E take their places, and A and B come back too late.
cluster nodes=5
writer w
expect open w
send w
expect acked w 1
finish w
expect closed w
expect whole C
power-off A B
deny stable ahead=200ms for=1000ms
trust-disks A D B E
expect roster DEC
expect stable
expect whole D
expect whole E
start A B
run 3000ms
expect roster DEC
deny verified A
deny verified B
