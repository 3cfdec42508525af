# To A, whose clock is behind, each seal is too far ahead. B cannot hear the writer, and C is away.
cluster
writer w every=20ms grace=100ms
expect acked w 5
clock A -10000ms
drop w B
drop C *
drop * C
run 30ms
deny stable for=400ms
heal
clock A 0ms
expect acked w 30
