# Every clock steps back and stays there, so the group keeps the time at which they have settled (C4).
cluster
writer w every=20ms grace=100ms
expect acked w 5
clock A -300ms B -300ms C -300ms w -300ms
run 4000ms
expect stable ahead=-300ms
# A's clock is now further behind. B cannot hear the writer, and C is away. But the writer bears out
# the time that A has kept (C5), so A neither blames it nor stalls the group.
clock A -10000ms
drop w B
drop C *
drop * C
run 200ms
expect stable ahead=-300ms within=600ms
deny refused w for=700ms
heal
clock A -300ms
expect stable ahead=-300ms
deny closed w
