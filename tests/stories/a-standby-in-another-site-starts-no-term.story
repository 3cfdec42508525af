# Round trips are 2 to 30 ms. The far site hears the writer later than a takeover takes, but never
# finds it silent.
cluster
own-site A B C
writer w every=2ms grace=500ms
expect acked w 5
writer s every=2ms grace=500ms standby=10ms
far B 1ms s 1ms C 14ms
run 3500ms
expect members ABC
deny new-epoch for=3000ms
# Nor does a stall that is shorter than a takeover would be.
pause w
deny new-epoch for=50ms
resume w
deny new-epoch
