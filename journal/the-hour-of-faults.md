# The hour of faults

## The question

Does `long-run.toml`, at 300 nodes and unchanged, pass for its whole hour with level memory? It needs about 30 cores for an hour, which our one machine cannot spare.
A run that is scaled down has several times the faults for each group, so it does not answer that. Ten hosts of 8 cores proved too few, so we use 20 of 6, and one more for the readers and the checker, and look for faults in runs of a few minutes first.
