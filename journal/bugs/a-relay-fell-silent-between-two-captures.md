# A relay that fell silent between two parts of a capture stayed good

**Who found it.** An independent test of imports.

**How it showed.** The whole capture gave a record with `bad_data`. Cut in two within the lifetime of the relay's last frame, it gave none.

**Cause.** Each file is decoded by itself. The first ends before the relay is overdue, and the second has never heard of it.

**Fix.** An import notes the publishers that each file still awaits. Once it has read all its files, it adds the record for any that another file shows to be overdue. That file must share a GOOSE publisher with the first, or the captures of two substations would silence each other's relays.

**Not taken.** Adding the record to the first file's rows. They would then depend on what is imported with them, and a second import would not know them again.

**Tests.** `test_a_relay_that_falls_silent_in_a_capture_of_parts_is_bad`, `test_a_capture_of_another_network_shows_no_relay_to_be_silent`.

**Cost.** One row in memory for each publisher of each file.

**Separate commands.** An archive notes the file that each sensor's rows came from, which shows that two captures are of one network. It has no lifetimes and cannot be read yet, so no row can be made. The relay's last state gets the tag `in_doubt`, which a rerun may set again. See `test_its_last_state_is_in_doubt`.

**What is left.** Parts that are given to an amendment, or that share no sensor. Nothing then shows that they are of one network. So an import into an archive names each publisher that only one side has: see `test_a_relay_that_falls_silent_between_two_imports_is_named`. An amendment names none, since the live dataset's own gap stays listed.
We also worked out keeping each relay's last row and lifetime in a tag of the open archive. The next command replaces that tag before it writes, so if it is interrupted, its rerun cannot make the same row again, and the archive could never be finished. It would not help parts that come in reverse order either.
