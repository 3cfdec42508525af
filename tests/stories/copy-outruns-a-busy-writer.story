# The writer is faster than a copy at its most polite, so the copy must not start at that pace.
cluster shape=tiny
writer w every=1ms blob=700
expect acked w 500
wipe B
start B
expect verified B within=1500ms
