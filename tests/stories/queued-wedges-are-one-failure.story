# C cannot send, and tries term after term. Its Wedges then come at once, and it stops for good.
cluster
writer w every=2ms
expect acked w 20
kill C
hold C *
start C
run 1500ms
pause C
allow C *
run 5ms
expect stable within=200ms
