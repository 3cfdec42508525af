# Three small misreports

| How it showed | Cause | Fix |
|---|---|---|
| `extent` found no record if the only ones were a retired sensor's | It used the picture that leaves those out | It asks for those sensors too |
| After a move, `at` told of a late record that `--with-late` did not show | A group compared it only with its own saved records | The notice gives each latest late record's place, and the reader compares those of moved sensors with the whole picture |
| `late T0 T1 --sensors NAME` went by the present names | It could not wait for its span to be stable | It takes the names of the span's end from a fresh catalogue, still with no wait; with no span, the present ones |

**Tests.** In `test_read_answers.py` and `test_moved_sensor_reads.py`; `test_reads_against_a_model.py` covers the first and last.

**Cost.** One more picture in the first two cases. `QueryAnswer` has a trailing field. A program that gave `late` a past span and a new name needs `--current-names`.

The rules of reads also said that `late --all` lists conflicts, and the rules of writes that they are not logged. The second is the design, so the first was corrected.
