# A crashed import must not let the frontier jump over its remaining rows.
cluster kind=archive
writer w grace=20ms
expect open w
send w
expect acked w 1
kill w
deny stable ahead=-100000ms
finish-archive
expect stable ahead=100000ms
expect whole A
