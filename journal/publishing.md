# Publishing

A state estimator should get every frame once, also across a break, with no new code. C37.118 gives no help: a client can only say
"start", and never acknowledges.

## One subscription or many

One subscription that feeds all clients reads each picture once. But it needs a buffer for each client, a rule for when that is full, and a
second path for a client that starts in the past. With a subscription and a thread for each client, the store is the buffer and TCP
is the pacing, so the slow, the resuming and the live client are one case. Clients are few, and collectors share the work for one instant. We did
not build the first.

## Resuming

All that the server can know is what the client's kernel acknowledged, and who a client is only by its host. Resuming by default would give
a `probe` and the estimator after it one place in the stream, and hand stale frames to a client that wants the present. So it is asked for, with
`--resume`. A client that crashes loses what its kernel held, and only `--from` can mend that.

A frame's time is rounded to the microsecond, so at 60 a second one in three names an instant just before its own report. `--from` with that time
would repeat the frame, and so it allows for the rounding.

## Stale values

A picture holds each sensor's latest record, however old. A frame gives all its values one time, and at 0.1 Hz from nominal a phasor one report
old is 0.6 degrees off. So an old record is sent as filler, not as a value with a warning that a client might ignore.

## Bits

`gateway` stores a digital word and a boolean for each named bit, but did not keep which bit. Publishing then either lost the names or
added a second word. The catalogue now keeps the place, and a PMU comes back through `publish` and `gateway` with the same channels.
