# A reload dropped a device's unread frames

**Problem.** When a reload removed a device, or changed how it is reached, the gateway closed its socket without reading it. Frames may wait there for up to 40 ms, and those were lost and not counted.

**How it showed.** It never failed a test. We had earlier seen that the reload's test could lose a frame that crossed the hang-up, and had silenced its device for that moment. While making the test strict again, we asked which frames may rightly be missing, and read how the socket is closed.

**Wrong guess.** We had taken every frame that was missing there for the test's own race.

| Option | Outcome |
|---|---|
| Read all devices before a reload, as a stop does | Not built. That takes the lock twice, and more frames can come in between. |
| A link reads its own sockets as it closes | Chosen. It covers every reason to close one, and costs one system call. |

**Tests.** A new one puts four quick devices beside a slow one, so that their frames gather, and removes them. It fails without the fix.
In the reload's test the device again sends throughout. Only its last frame is excused, and only if it was sent after the reload began and TCP shows that it was not read.
