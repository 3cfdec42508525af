# A running script that was cut off kept its old names

**Who found it.** An independent test of the fix for scripts that start from an old catalogue.

**How it showed.** A script's site was cut off. The operator renamed `feeder`, and gave that name to a new sensor. The script's next record for `feeder` was saved in the former sensor once the cut ended.

**Cause.** Only a script whose first fetch had failed compared its catalogue with its groups. Three more ways led to the same end:

- A rename was announced only to the sensor's first group, which its writer has left if it has moved.
- Giving a free name to a new sensor was announced to no group, though a script goes on using a name until then.
- A group with no other client keeps a silent stream open. The script put the record in a batch during the cut, and that batch was delivered afterwards. We had assumed that the stream would be closed, and three new cases of the test showed otherwise.

**Fix.** Every script judges nothing while a group shows later names than its catalogue, and nothing for a group when it has heard neither that group nor the directory for a second. If one of its names changed hands while it was out of touch, the records that waited by that name are `invalid`. The directory announces a rename, a retirement and the reuse of a name to every group of the sensor. A script that is cut off together with its group could hear of nothing, so a name is given away only if the group of its former holder answers.

**Cost.** After a change of names or tags, a script's records wait for one fetch of the catalogue. If it can reach the group but not the directory, they wait until it can, even if the change concerns other sensors. Timed ones hold the frontier for 10 s at most, and are then late. A freed name cannot be used again while that group is down. Each turn of a script looks at each of its groups once more.

**A mistake on the way.** At first the whole script stopped, even for a sensor that had only been retired. An independent test paused a script for 2 s, and lost 45 sound records of another sensor. It also stopped after 3 s without a newer catalogue, which failed a writer in the audit.

**Test.** `test_old_names.py`.
