# A few batches are dropped on their way to overloaded replicas. For longer than the writer's grace
# these then read only batches from beyond that gap, or ones that they have. It is not silent.
cluster
writer w every=2ms grace=500ms
expect acked w 5
overload A 16ms
overload B 16ms
overload C 16ms
drop w * Append
run 10ms
heal
deny closed w for=3000ms
overload A 0ms
overload B 0ms
overload C 0ms
expect acked w 500
expect stable
