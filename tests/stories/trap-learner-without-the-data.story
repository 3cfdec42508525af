# C sees the members' rows but gets no batches. Its frontier must wait for the data.
cluster
writer w every=1ms
expect acked w 5
drop * C Append
drop * C Fetched
expect members AB
expect acked w 300
heal
expect whole C
