# Round trips are 28 ms, and the writer is lost with A. Each term outlasts what counts as an outage
# in one site, and must not start the writer's silence again.
cluster
own-site A B C
writer w every=2ms grace=500ms
expect acked w 5
writer s every=2ms grace=500ms standby=10ms
far A 7ms B 7ms C 7ms s 7ms
run 3500ms
expect members ABC
pause A w
expect stable ahead=1ms within=268ms
