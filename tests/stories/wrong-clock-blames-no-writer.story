# Every clock has just stepped back, so the writer does not bear out the time that the group has kept (C5).
cluster
writer w every=20ms grace=100ms
expect acked w 5
clock A -300ms B -300ms C -300ms w -300ms
run 1000ms
expect stable ahead=-300ms
# To A, whose clock is now further behind, each seal is too far ahead. B cannot hear the writer, and
# C is away. So the group stalls, but by its peer's clock A can tell that the writer is sound.
clock A -10000ms
drop w B
drop C *
drop * C
run 200ms
deny stable ahead=-300ms for=600ms
deny refused w for=100ms
heal
clock A -300ms
expect stable ahead=-300ms
deny closed w
