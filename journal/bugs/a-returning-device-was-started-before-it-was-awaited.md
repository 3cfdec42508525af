# A returning device was started before it was awaited

**Who found it.** An independent test of devices.

**How it showed.** A PMU that missed the first request for its configuration had its first frames `late`.

**Cause.** The command to start that follows an unanswered request skipped the recall. By UDP every command did. And the silence was counted from the command, though a far device's frames could not have come yet.

**Fix.** Every first command to start on a connection waits for the recall. By UDP, a device that is away and is known to answer while it is stopped is only asked for its configuration, and its answer recalls it. After the command it has a round trip and a second before the silence counts.

**Cost.** A device that takes a connection and sends nothing holds pictures for a second longer, once. If a device on UDP is replaced by one that answers only while it sends, that is started up to a minute later.

**Tests.** `test_a_device_that_is_told_to_send_again_has_no_late_frame`, `Absences.ADeviceThatIsToldToSendIsAwaitedUntilItsFramesCanHaveCome`.
