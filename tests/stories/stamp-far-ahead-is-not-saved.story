# A lifted one is let through: it follows a record that an earlier release saved, and would block its stream.
cluster
writer w grace=200ms
expect open w
stamp w ahead=3600000ms flag=lifted
expect acked w 1
stamp w ahead=3600000ms
deny acked w 2
expect closed w
