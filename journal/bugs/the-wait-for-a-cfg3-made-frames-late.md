# The wait for a CFG-3 made a new device's frames late

**How it showed.** A device with floats that ignored the request for a CFG-3 had its first 100 frames in the late log.

| Option | Outcome |
|---|---|
| Hold the frontier for the held frames | Only a stream holds it, and that needs a sensor, whose channels are what is not known yet. Every reader would also wait 2 s. |
| Take the answer to a later request as proof that no CFG-3 is coming | A device that makes its CFG-3 in the background would be stored with the wrong scale. |
| Never start the data before the wait ends | A restart would have a gap, which is worse than late frames. |
| Do so only for a device that no run has heard | Chosen. Some devices answer only while they send, so it is asked again at its first frame. That second wait ends after 150 ms, if a later request has been answered. |

**Cost.** Such a device's recording begins 2 s later. One that sends without being told to, or that 0.6.0 recorded, still has late frames once.
One that answers only while it sends, takes over 150 ms, and answers later requests first has its first frames read by its CFG-2, and marked `in_doubt`.

**Test.** `test_the_first_wait_for_it_makes_no_frames_late`.
