# A side stream that seals nothing stops neither the clock stream nor a writer, even across terms.
cluster
writer s kind=side
expect open s
send s
expect acked s 1
pause s
expect stable ahead=300ms within=500ms
writer w every=1ms grace=100ms
expect acked w 20
expect stable ahead=300ms within=400ms
kill w
expect new-term
expect stable ahead=300ms within=500ms
