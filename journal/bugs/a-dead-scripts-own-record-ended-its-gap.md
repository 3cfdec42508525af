# A dead script's own record ended its gap

**How it showed.** A script and its whole group were killed, and a new script took its sensor on as the nodes returned. `gaps` listed under a millisecond between the dead script's last records, and not the outage. Any script that came within the lateness of a writer's death did the same.

**Cause.** A script's claim turns a silence into one that lasts until the sensor's next record, from the new stream's floor. The frontier had stood still, so that floor was the dead stream's seal, and the dead stream's records run ahead of its seal.

**Fix.** Each report of a term gives the greatest stamp that its replica holds of each stream, and a silence keeps that of the stream that left it. Only a record past it ends the silence. Silences can now overlap if the second script dies too, so the reader joins those that do.

**Cost.** The bound is of the whole stream. A script's record that is older than the dead writer's last record of any sensor does not end the gap. A bound for each sensor would fill the config.

**Tests.** `ScriptThatDiesWithItsGroup`, `test_records_above_the_frontier_count`.
