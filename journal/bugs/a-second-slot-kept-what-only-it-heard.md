# A second slot kept what only it had heard

**How it showed.** Two gateways of different slots heard one concentrator, and the writer missed 16 frames. Their 1,600 records were in neither log, and the second gateway ended with all that it had ever heard as `kept`.

**Cause.** `gateway` left a device's frames on their route while another slot wrote its sensor, because the library once refused such records. The library had since learnt to log them, but never got them.
A route holds 256 MB, so a long overlap would also have ended in frames counted as lost.

**Wrong guesses.** That the late lane was stuck on a rival's side stream, or on a denial that kept running out. The log showed that no sensor was admitted until it was moved.

**Fix.** The sensor is taken on at once, and the look for former writers is deleted. The alarm in `status` now comes from the library. A denial ends as soon as a config shows the rival gone, so a hand-over is quicker than before.

**Test.** `test_the_second_logs_the_frames_that_only_it_hears`.

**Cost.** While two slots hear a device, the second looks up each of its frames, at the late lane's pace.
