# Round trips are 2 to 30 ms. Nobody is evicted for being far, and a lost site is soon left out.
cluster
own-site A B C
far B 1ms
far C 14ms
run 3000ms
expect members ABC
deny new-epoch for=2000ms
writer w every=2ms
expect acked w 100
expect members ABC
deny new-epoch for=2000ms
pause B
expect stable ahead=1ms within=200ms
expect members AC
resume B
expect members ABC
far A 7ms
far B 7ms
far C 7ms
run 1000ms
deny new-epoch for=2000ms
