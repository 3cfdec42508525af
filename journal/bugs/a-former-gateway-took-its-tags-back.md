# A former gateway took its tags back

**Who found it.** `test_a_pmu_moves_between_the_devices_of_two_running_gateways`, which failed 4 runs of 24 on busy cores.

**How it showed.** A PMU had moved to another gateway's device, and that gateway spooled its frames for good.

**Cause.** The directory's log has the takeover, and then the old device's address again. The former gateway had dropped the sensor's `cfg_digest` by sending all its tags, from a catalogue of before the takeover. It then saw the sensor as its own, and never let go.

**Fix.** The directory takes only the doubts from a registration that has nothing but tags, and names another gateway and another device than the sensor has now. That covers every sender of marks.

**What is left.** Two changes of other tags that cross can still undo each other.

**Test.** `AFormerGateway.AddsItsDoubtsAndDoesNotTakeTheSensorBack`, and that system test, which then passed 64 runs of 64 on busy cores.
