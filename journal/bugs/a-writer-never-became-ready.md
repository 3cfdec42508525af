# A Python writer could not take a further sensor on

A tester found both. Each was in the wait that follows taking sensors on.

| | After an outage | After a denial |
|---|---|---|
| **How it showed** | A writer that began a sensor during an outage of 2 s waited 10 s on a healthy cluster, and raised `Unavailable`. | After one `Denied`, every further sensor raised it too, even once the other writer had gone. |
| **Cause** | After a second of waiting the script counted as idle, and so wanted no stream. | The wait failed for any denied sensor. Only a record made the writer ask for one again, and Python never got that far. |
| **Fix** | The wait keeps the script awake. | It fails only for the sensors that were adopted since the wait before. Adopting one whose denial has run out claims it again. |
| **Cost** | A thread for each wait. | In C++, `wait_until_ready` no longer tells of a sensor from before the last wait, once others have been adopted. Its records' verdicts do. |

**Tests.** `tests/system/test_taking_on.py`.

**Considered.** Python could release the sensors of a call that was denied. But the seal would then not wait for those among them that it does hold.
