# A hears B and then C, but never both, and no client. So it cannot know that the writer is silent.
cluster
writer w every=2ms grace=100ms
expect acked w 5
drop w *
drop C *
drop * C
run 90ms
drop B *
drop * B
run 30ms
allow C *
allow * C
deny stable for=300ms
heal
expect acked w 100
