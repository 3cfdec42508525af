# Tagging a relay froze it as good

**Who found it.** An independent test of the clients.

**How it showed.** After `sensors RELAY --add ... --tag bay=1` and a restart of its gateway, the stream went on as `RELAY~2`. The old sensor showed its last state as good for ever.

**Cause.** The declaration replaced the tags by which the gateway knows its sensor. [The guard against that](declaring-a-pmu-again-split-its-sensor.md) knew only PMUs.

**Fix.** It covers Sampled Values and GOOSE too.

**Test.** `test_only_its_gateway_changes_a_relays_tags`.

**Cost.** Such a command now fails. The tags belong in the gateway's file.
