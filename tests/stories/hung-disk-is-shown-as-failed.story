# C hears its peers and answers, but none of its syncs ends. The directory goes by its status.
cluster
writer w every=20ms
expect acked w 5
disk C 3600000ms
deny failed C for=2000ms
expect failed C within=20000ms
deny failed A
