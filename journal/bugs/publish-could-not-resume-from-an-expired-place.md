# `publish` could not resume from an expired place

Found by an independent reading of `publish`.

With `--resume`, a host that stayed away for longer than the retention was hung up on at every connection, since its place was kept however the connection ended.

A connection that ends as `expired` now forgets the place, so the host's next one starts at the present. The log says what was missed. That costs nothing.

The test is `test_a_host_whose_place_has_expired_is_served_again`, in `test_publish_values.py`.
