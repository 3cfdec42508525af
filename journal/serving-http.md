# Serving HTTP, and the console

## The server

`serve` gave each connection a thread, 256 at most, and a client five seconds to speak. So 1,000 idle connections made
`/healthz` take **15.0 s** in each of three runs: three rounds of timeouts. It had no keep-alive, since an idle
connection was so dear, and it refused streams to HTTP/1.0, which is what nginx speaks upstream by default.

| Option | For | Against |
|---|---|---|
| More threads | Small | Moves the limit, and keeps our own code for timeouts, TLS and framing |
| Everything asynchronous | No thread for a request | Ranges and summaries are blocking calls that push back on the scan. Each page would be a state machine, and printing 40,000 sensors would hold up every other client. |
| **Beast for connections, a thread for each request being answered** | An idle connection is a socket. A page is a plain function that may block. | A thread is started for each request, and reads in progress need a bound. |

With the third, the same `/healthz` took **46, 58 and 72 ms**, asked the moment that the 1,000 had connected
(`benchmarks/interfaces.py`). A picture takes as long as before: 1 ms for one sensor, and about 45 ms for 40,000 as JSON, which is printing. The bound of 256 now counts
reads, not connections. It refuses at once, and does not apply to `/healthz`, `/metrics`, `/v1/status` or the console's files.

An answer is held until there are 64 KB of it. That was meant to save hand-overs between the two threads, one for each sensor
of a summary. It also turned most failures in mid-stream into plain refusals. HTTP/1.0 has no last chunk, so a stream
that fails later ends in a reset.

The first test of that stopped the cluster under a range of 100,000 records, and the stream ended whole: the reader had
already fetched all of it. The test now cuts a subscription.

## The console

The old page stayed green with the cluster down, for one reason: it drew on success and did nothing otherwise, and a request
that hangs is neither. Now the verdict is worked out every second from the *age* of the last answer, whatever the requests
are doing, and a part whose read fails is emptied.

It drew a line through gaps because a summary lists only windows that hold a record. An empty window cannot simply be taken
for a gap: it may be narrower than the sensor's period. So each sensor is counted first. Up to 2,500 records are drawn as they
are, and more are summarised in at most 600 windows, so that none is empty by chance. A gap inside one window would still
vanish, so gaps are read separately and shaded, never narrower than can be seen.

The catalogue of 40,000 sensors is over 10 MB as JSON, and their picture is as large. So the server searches and pages, and the
console asks for the picture of 50 sensors by name. No answer that it loads there exceeds 200 KB.

A screenshot showed a fault that no test of the data would have. While following, the axis was a second behind the readout.
Times are plotted relative to an origin, which moves; the range of x then stays the same, and uPlot saw no reason to ask for new labels.

uPlot is fetched when the build is configured, by version and SHA-256. A store should not fail to build for want of a plotting
library, so without it the build warns, and the console says why it has no plots.

## Python's `append`

It took 15,000 records a second, where `write` took 610,000. Nearly all of that was NumPy, making and checking an array for each
value of one row. Plain floats, integers, booleans and strings that plainly fit are now packed in C++, and everything else still goes
through NumPy, which keeps the rules and their messages in one place. A test gives both paths the same awkward values. Tokens are
formatted only when asked for. In three runs each, in turn, it took **306,000, 327,000 and 573,000** a second, against 14,500 to 16,100.
