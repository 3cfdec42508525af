# After an outage the replicas hold batches back for a while (D11). A writer whose window they fill
# can then only poll, and must not be taken for silent.
cluster
writer w every=1ms grace=30ms
expect open w
run 20ms
power-off A B C
run 600ms
start A B C
deny closed w for=300ms
expect stable
