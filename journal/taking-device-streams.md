# Taking device streams

## Keys come from the frame's time

A standby, a restarted gateway and a repeated datagram must all give a frame the same key, so no counter of ours will do.

- **The time in nanoseconds** is simplest, and right for any device. But such numbers do not rise by one, so the gateway can never know
  that a sensor has reported without a gap, and every answer waits out the whole `lateness`.
- **The report's number since 1970** rises by one, so the seal follows the slowest device. But a device with uneven stamps could give two
  frames one number, and a lower rate would make the numbers fall.

We use the number where the measured stamps lie on the nominal rate, and the time where they do not. A change of rate makes a new
sensor. The session is the day, with one between two days for a leap second, which repeats a second's numbers.

## Measuring before writing

One second of frames does not show a path's worst: 100 simulated devices set to at most 80 ms measured 107 to 151 ms on a busy machine.
Since the seal follows the devices, room in `lateness` costs nothing while they all report, so we add 100 ms. It is raised only when a
device is first heard. Raising it whenever a record is late would let one backlog slow every answer for good.

The measured frames were at first dropped, since the frontier is ahead of them until `lateness` is raised.
[They are now kept](keeping-every-frame.md).

## Holding frames in doubt

A scale can change while the frame's size does not, and then the old configuration reads new frames without any error. So on a change of
size, a reconnection or the edge of STAT's bit 10, frames are held until a configuration arrives, and are read by that.

## Finding the next frame

The first plan was to wait for as many bytes as a frame claims. One damaged size then claims up to 64 KB, which is half a minute of a
small device, and all of it would be late. So the wait ends as soon as a whole frame of the usual size is seen further on.

Searching has a cost of its own: garbage can hold a false start every four bytes, each worth a checksum of 64 KB, on the thread that
serves every other device. False starts are now paid for from a credit of four bytes for each byte passed.

## What the tests found

- A device a year ahead filled the log's allowance for rejections, and the next fault was never named. Rejections are now logged for each
  sensor and verdict.
- Fuzzing the configuration found that the TOML library aborts on `[[!`, in an assertion just ahead of its own error.
