# A list of numbers made a channel of integers

**How it showed.** `append_many("new", {"v": [1, 2]})` registered an int64, and a later 2.5 was refused. The manual says that plain numbers are float64.

**Who found it.** A tester.

**Cause.** Only a single value was seen to be plain.

**Fix.** So is a list of them.

**Test.** `test_a_list_of_plain_numbers_makes_the_same_channel_as_one`.

**Cost.** For int64, declare it or give an array.
