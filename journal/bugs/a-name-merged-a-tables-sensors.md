# A name merged the sensors of a table

**How it showed.** `import_table(answer, sensor="x")` stored the rows of all the answer's sensors as those of `x`, and dropped the column that told them apart.

**Who found it.** A tester.

**Cause.** In one of the store's own tables, `sensor` is never a channel.

**Fix.** Several sensors become `x/NAME`, as they do from the store's own CSV.
The test then found a second fault: one sensor's rows, picked from a frame of several, got the others' channels as NaN, or were refused.
A column of nothing but NaN was always taken for a channel. It now is only if the cluster's sensor has it, or if there is no such sensor.

**Test.** `test_a_name_does_not_merge_the_sensors_of_an_answer`.

**Cost.** None.
