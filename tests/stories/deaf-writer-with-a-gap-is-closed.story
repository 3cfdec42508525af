# The writer's batches come again after a cut, but it hears nothing, and so never learns which were
# lost. They must not keep its stream open, and the frontier still, for longer than its grace.
cluster
writer w every=2ms grace=100ms
expect acked w 5
drop * w
drop w *
run 10ms
allow w *
expect stable within=130ms
