# A standby leaves a healthy writer alone, and takes over soon after it dies.
cluster
writer w every=1ms
expect acked w 5
writer standby every=1ms standby=8ms
deny open standby
kill w
expect acked standby 1 within=40ms
expect stable
