# The base rises only beneath the late frontier, so the compactor awaits a revision as a reader does.
cluster shape=tiny retention=100ms
writer s kind=side grace=100ms
writer w every=1ms
expect open s
send s
expect acked s 1
kill s
expect revised
expect whole B
