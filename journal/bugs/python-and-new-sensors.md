# Python and new sensors

**How it showed.** A connected store did not tell of late records of a new sensor that had only those. `range(channels=["hz", "tripped"])` raised `NotFound` if the sensors
with `tripped` had no record yet. After a dataset was dropped and made again, `sensors()` listed the old ones, and `/v1/late` gave 404 for a new one.

**Causes.** The notice chose its sensors by the final view, where nothing showed that the catalogue was old. A range replaced its globs with the pictured sensors, and
then checked the channels against only those. A fetch that found the dataset dropped was ignored, like one that found the directory down.

**Fixes.** A notice for a pattern asks about all sensors, fetches a catalogue that has those which are named, and then matches. A range keeps its globs, which are final at its
end; with `current_names` it fixes all that match. A reader remembers that its dataset was dropped, and fails as `lost`, on which Python and `serve` connect again.

**Tests.** In `test_read_answers.py`.

**Cost.** A notice for a pattern needs two replicas of every group, not only of those with a match.

**Not taken.** Having every match name the last late sensor would put the late log on the path of each live read by pattern.
