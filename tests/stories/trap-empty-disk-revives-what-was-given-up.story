# A and B are given up. C, which went on without them, then loses its disk and is replaced. The
# three look like the first roster after a power loss, but must not carry on.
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
wipe C
replace C F
expect roster DEF
start A B C
deny verified A for=3000ms
deny verified B
expect roster DEF
expect stable
