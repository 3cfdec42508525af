# Losing a connection

## The problem

A stream is closed after 500 ms of silence. TCP's own timers are far slower than that: a lost SYN is repeated after a
second, and lost data after 0.2, 0.6, 1.4, 3 and 6 seconds. So a network that heals after 250 ms could still cost a gateway
its stream. And a peer that stops reading must cost its sender neither time nor unbounded memory.

## Dialling

A connect timeout of 50 ms never reaches a node that is 60 ms away. So the first attempt is kept for a second, and a fresh
one runs beside it every 40 ms. Whichever connects first is used.

Three ways to notice a machine that has vanished:

- **`TCP_USER_TIMEOUT` of 50 ms.** It is checked only when a retransmission is due, after 200 ms. It also ends the
  connection to a *paused* process once that one's window is full, and throws away what was queued for it.
- **Heartbeats.** They cost a message for each of a reader's thousand connections, and cannot tell paused from gone either.
- **Asking TCP.** The peer's kernel acknowledges even while its process is stopped. So if we have sent, heard nothing for
  70 ms, and `TCP_INFO` shows no acknowledgement either, the machine is unreachable. A busy connection never makes that call.

We built the third. (Its wait was 45 ms at first, which a healthy kernel's delayed acknowledgement can just reach.) Virtual machines freeze for 100 to 250 ms and come back with their connections whole, so the old
connection is not closed on suspicion. A new one is dialled beside it, and takes over only if the old one is still silent then.

With two network namespaces and cuts of 0.3, 0.7, 2.5, 3.3 and 7 s, the ten connections (two a cut) were working again 0 to
85 ms after the heal, TLS handshake included, and nine of them within 45 ms. By TCP's schedule the last would have taken over 5 s.

Messages wait until the node has greeted back. That costs a round trip once, and means that a paused node collects a
greeting in its backlog, not megabytes for each attempt.

## Queues

A queue to a paused peer grows at 10 MB/s. In one vector, each doubling would copy megabytes on the gateway's thread, and
the healthy replicas would wait for that. So it is a list of 64 KB chunks, capped at 16 MiB, and drained at most 512 KB a
turn. A full queue drops, since the protocol must survive loss anyway.

A limit for each connection is no limit when anyone can open more. Accepted connections share one budget, and the one that
holds most is closed. Memory follows the bytes that have arrived, never the length that a frame claims.

## One thing that went wrong

A process reads the cluster file again when it meets an unknown node. At first it compared modification times. A test that
added a node failed once: the file was read and replaced within one 4 ms tick of the clock, so the change was never seen.
It now compares the text, and does so off the network thread.
