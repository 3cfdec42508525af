# A slow cause just before a gateway is cut off

This is not mended, and can fail a test on a swamped machine.

**How it showed.** CI found it: `returning-gateway-with-chains` in `tests/system/test_bench.py` rejected 19 on-time records. Several copies at once on a few cores and a busy disk fail so too,
and it fails every time if the nodes of the other group are stopped for 90 ms in each 100.

**Cause.** A trace of each question about a cause showed that the late records are the line of an effect whose cause had no ack yet when the cut began. P5 forbids sending the effect sooner, and after the grace P12 lets the frontier pass it.
The checker excuses only what came within 34 ms of the cut, which a chain exceeds if syncs are slow.

**A wrong guess.** The same 19 records failed in separate runs, which looked like a race for one key. Their effect is the last to be settled after a stall, so they are what is left when it ends just too late.

| Tried or considered | Why not |
|---|---|
| Saving the line all the same | Until the gateway returns, the run is the same as one in which it never does. |
| The checker excuses a line whose cause had no verdict by then | It was built, and 2 of 6 stuttering runs still failed. It is less strict, so the check stays as it was. |

On a disk whose syncs take seconds, the test also fails for read-backs that are missed and verdicts that are pending at its end.
