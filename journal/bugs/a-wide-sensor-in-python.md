# Python could not append many records of one wide sensor

**How it showed.** A tester gave `append_many` one name and 100 channels. NumPy raised "at most 32 array objects".

**Cause.** The number of rows came from `np.broadcast`, which has that limit.

**Fix.** It comes from `np.broadcast_shapes`, which has none.

**Test.** `test_one_sensor_may_have_a_hundred_channels`.

**Cost.** None.
