# The picture's download lacked rows of the screen

**How it showed.** With `south/relay` ticked and `east` in the search, the table had both relays and the CSV only one. The summary's CSV had other windows than the plot, and with no channel ticked the records' CSV had them all. A ticked sensor that did not exist had "no record yet".

**Cause.** Each link was built from the view, by other rules than the read that filled the screen.

**Fix.** Each link is set from the very query whose answer is shown, and is removed with it. All that the search finds has a link of its own, when that is more than the page.

**Test.** `test_the_pictures_download_has_the_rows_on_the_screen`, and `test_a_newly_ticked_sensor_is_drawn_and_downloads_hold_what_is_drawn`, in `tests/system/test_console.py`.

**Cost.** None.

**What would not do.** One link cannot hold both: a query cannot join a search by tags with a list of names.
