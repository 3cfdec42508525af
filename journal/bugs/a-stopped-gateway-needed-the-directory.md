# A gateway that was stopped in an outage needed the directory

**How it showed.** `gateway` was stopped and started while its group and the directory were out. The group came back first, waited out the grace and moved on, so the on-time records in the spool were `late`.

**Who found it.** A reading of the code.

**Cause.** A stop removed [the copy of the catalogue](a-killed-gateway-needed-the-directory.md), on the ground that it had closed its streams. In an outage it has not. And a copy was good for only 3 s, but a stream outlasts any outage of its group.

**Fix.** The copy stays while the spool holds records. Then `gateway` goes by it at any age, once no replica of the directory has answered for a second. It knows a device's sensor by its tags, so an old name leads to no other's.
A gateway that ends because its dataset or its slot is gone still removes the copy.

**Test.** `test_its_spool_is_saved_before_the_directory_is_back_after_a_stop_in_an_outage`.

**Cost.** Until the directory answers, such a gateway records a sensor that was retired while it was stopped. If the dataset was dropped meanwhile, it exits 1, and the frames of that time stay in the spool, unsent and named in `status`. The next start goes on.
That exit is still open: `test_it_goes_on_though_its_copy_is_of_a_dataset_that_was_made_again` is expected to fail.

**Not done.** `Gateway::open` takes no old copy by itself: a program declares sensors by name, and a name may have passed to another sensor. It fails, as before.
