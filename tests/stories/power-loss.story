# Every node loses power mid-stream. The group recovers by itself, and the stream goes on.
cluster shape=tiny
writer w every=1ms
expect acked w 100
power-off A B C
start A B C
expect acked w 200
expect whole A
expect whole B
expect whole C
