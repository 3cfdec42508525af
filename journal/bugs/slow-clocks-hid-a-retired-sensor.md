# Slow clocks took a retired sensor out of pictures at once

**How it showed.** By a reading of the code, and then on real processes. A sensor was retired while the directory's clocks were a day behind. Its last record was in no later picture, although the retention was an hour.

**Cause.** The instant at which it leaves pictures was the directory's clock plus the retention.

**Fix.** That clock counts for no less than the frontier that the dataset's groups last showed.

**Test.** `test_clocks_that_are_behind_take_no_retired_sensor_out_of_pictures_early`.

**Cost.** None. Clocks that are ahead still keep it in pictures for longer, which hides nothing.

**Left.** If the directory has heard from none of the groups lately, its clock is all that it has.
