# As trap-empty-disk-revives-what-was-given-up, but no node that knows of the recovery is running.
cluster nodes=6
writer w
expect open w
send w
expect acked w 1
finish w
expect closed w
expect whole C
power-off A B
trust-disks A D B E
expect roster DEC
writer later slot=2
expect open later
send later
expect acked later 1
finish later
expect closed later
expect whole D
expect whole E
power-off D E
wipe C
start A B C
deny verified A for=3000ms
start D E
expect whole C within=20000ms
expect roster DEC
deny verified A
deny verified B
