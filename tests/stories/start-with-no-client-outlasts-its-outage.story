# Right clocks, and no client ever comes. The group goes on by itself after ten times its outage.
cluster
expect stable
power-off A B C
run 8000ms
start A B C
deny stable for=75000ms
expect stable within=15000ms
