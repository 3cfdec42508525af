# A far client went by a part of the catalogue

**Who found it.** An independent test of the core.

**How it showed.** With 40,000 sensors, on a link of 20 Mbit/s or of 100 ms, a healthy cluster's commands went wrong and exited 0. `dataset set --retention` deleted history unasked, `sensors --retire` retired a name's former holder, and `write` saved a record in another sensor.

**Cause.** A fetch ended after its second or two, though pages were still coming. What it had was then used as if the directory were down. And a command that had decided by such a catalogue still sent its change.

**Fix.**
- A fetch goes on while a replica has offered more, and each page comes within 10 s. It asks again for a page only after twice the time that the last one took.
- A client's first catalogue is not used unless it has all that any replica offered.
- `dataset set`, and `sensors` with a change, decide only by a catalogue that the writer has confirmed.

**What that broke.** A gateway goes by its own copy if the fetch fails, so a far one now fetched everything first, and 6 s of frames were late. An independent test showed it. A gateway that has a copy keeps to its short wait.

**Tests.** `test_old_catalogues.py`.

**Cost.** A command on a slow link can outlast its `--wait`. If a replica offers entries and hangs, and no other has them, one fetch takes 10 s.
