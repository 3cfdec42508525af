# A time service steps every clock forward. Until the group believes that, the writer's batches are
# early by more than its grace. They must wait, since a new stream would be just as early.
cluster
writer w every=50ms grace=300ms
expect acked w 5
clock A 700ms B 700ms C 700ms w 700ms
deny closed w for=2000ms
expect acked w 30
expect stable within=100ms
