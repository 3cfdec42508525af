# A running `serve` lost its TLS with a line of the cluster file

**How it showed.** With `certificates` taken out of the cluster file, reads went on, and every write failed.

**Who found it.** An independent test of the guards.

**Cause.** An open endpoint takes only servers and revocations from a changed file. Each write opens new ones, and those took the whole file.

**Fix.** `read_cluster_file` keeps the folder of certificates that the process had for that cluster.

**Test.** `test_rights.py::test_a_running_process_keeps_its_tls`.

**Cost.** None.
