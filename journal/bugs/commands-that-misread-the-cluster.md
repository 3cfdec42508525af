# Commands that misread the cluster

**Who found it.** Independent tests of the operator's tools.

**How it showed.** Beside a dead replica, `verify` gave no verdict, and said that no replica could answer. If the nodes could not open their files, `local up` called the data lost and advised removing it. `init --create` made a dropped `live` again, on the spares.

**Cause.** `verify` stopped at the first replica that failed. A folder that would not open counted as used, and as having no directory. `live` was made whenever it was missing.

**Fix.** `verify` then takes the digest from any replicas, gives its verdict in the error, and still exits 5. We first printed that verdict as output, which broke the promise that a refused read prints none. A folder that will not open is named, with its error. `live` is made only if there is no live dataset.

**Tests.** `test_operator_advice.py`.

**Cost.** None.
