# The writer hears nothing while the replicas are down, and its batches say so. Behind a long queue
# those are all that they read for a while, when it has long been hearing again.
cluster
writer w every=5ms grace=50ms
expect acked w 5
overload A 16ms
overload B 16ms
overload C 16ms
kill A B C
run 120ms
start A B C
expect verified A
run 20ms
deny new-term for=300ms
overload A 0ms
overload B 0ms
overload C 0ms
expect acked w 200
