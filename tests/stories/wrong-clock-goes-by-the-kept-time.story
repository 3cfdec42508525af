# By A's clock, which is behind, each seal is too far ahead. B cannot hear the writer, and C is away.
# The writer keeps its stream, and A goes on by the time that the group has kept (C5).
cluster
writer w every=20ms grace=100ms
expect acked w 5
clock A -10000ms
drop w B
drop C *
drop * C
run 30ms
deny closed w for=400ms
expect acked w 15
heal
clock A 0ms
expect acked w 30
