# A killed script kept an archive's sensors for ever

**How it showed.** After a `write` to an archive was killed, every later record of its sensors was `unknown`.

**Cause.** An archive's streams were never closed for silence, and a script's slot is random, so no successor took its place.

**Fix.** Replicas close a script's silent stream in an archive too, and its idle polls count as life. They know a script by its owner's name,
so streams that the last release left stuck are closed as well. A rival waits for that, unless it sees the script write.

**Tests.** `DeadScript.IsNoRivalInAnArchiveAsALiveOneIs`, `test_a_killed_script_lets_go_of_an_archives_sensors`, and the simulator's scripts in archives.

**Cost.** A killed `write` no longer keeps `dataset finish` from going ahead. A killed import still does.
