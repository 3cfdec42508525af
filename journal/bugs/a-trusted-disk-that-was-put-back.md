# A trusted disk that was put back

**How it showed.** Under `--after-power-loss trust`, ten records were saved on nodes 0 and 1. Node 0 died, node 1 came back from an earlier image, and nodes 1 and 2 went on without the records.

**Who found it.** An independent review of the known issues, on real processes.

**Cause.** Two intact disks were a quorum, whatever anybody else knew.

**Fix.** Rule S7. The directory's writer adds the highest term and frontier that it has seen to its answer to the canvass, and a writer's poll has its term and its count of acks. Two disks that lack any of that wait for the third, and `status` says that one is old. A forced recovery then marks the span as lost.

**Why the rest cannot be fixed.** Take the two disks as they were when node 2 went down, and let every other process have ended. That is byte for byte a blackout at that moment, after which the setting asks the group to go on. Only something that was written elsewhere before each ack could tell the two apart, and that would be a third replica. Logging the sightings in the directory would narrow the gap to seconds, but only if the directory's own disks were not put back with the node's. That was not built. P2 now names the setting.

**Cost.** Trusted disks listen for 200 ms before they go on, which the canvass mostly takes anyway. At first that was a second, but a script waits only so long for the directory.

**Tests.** The stories `trusted-disk-is-older-than-an-ack` and `trusted-disks-go-on-beside-their-writer`, and `test_trusted_disks.py`, whose second test is expected to fail.
