# A link of finite width

**The problem.** A gateway sent 19 MB/s through a link with half as much again to spare. After one blip of 0.3 s, reads were 13.7 s behind 30 s later, and rising. The link stayed full, and TCP lost almost nothing.
No test could show it: `slow_link` adds only delay.

**The cause.** A writer sent up to 2 MB again whenever a replica answered a poll with no progress, at least every 240 ms. Behind a queue that is longer than that, a replica always seems stuck, since it is reading repeats.

## Sending again

A poll follows the batches through every queue, so a replica that lacks a batch when the poll comes has really lost it. That report, `Lacking`, existed already, beside the timer. Now it is the only trigger, it lists the very gaps, and the repeats go through the window.

**What went wrong.** Two stories and 2 seeds of 1,000 then hung. Repeats had a second job that nothing stated: each brings the writer's present clock, and a replica whose own clock is in doubt waits for that. Such a replica now asks for the batch that it keeps.
A clock in each poll would be cleaner, but is a change of the wire for a case that needs every clock of a group to be wrong.

## The window

It was a fixed 1 MB, and beyond that batches went at 1.5 times their own pace, up to 32 MB. On a link that is narrower than 1.5, that fills the queue. The hard part is that a queue, a long way and an outage all look alike from the acks.

| Option | Why not |
|---|---|
| Only what was acked in the last 100 ms | A link or disk that turns slower than that throttles the stream for good. |
| The least round trip of the last few seconds, as a base | In a long catch-up the queue is never empty, so the base creeps up, and the queue with it. |
| Shrink, and see whether the round trip falls | A sudden delay of D then costs 2 D once, and noise can lock in a long queue. |
| Ask TCP what is unsent | It is exact, but needs a call through every kind of network and thread, and sees no disk or core. |

Those were reasoned out, and not built. We kept the pace, at 1.25, so that a sudden delay costs only itself. The window is what was acked in two round trips and 50 ms. A stream that is over a second behind lets its queue drain every 2 s, and times a batch on the empty way.

## What each gained

Two groups and 100,000 records a second behind `tc tbf`, one run each, on three cores beside compilers. The lag is about 85 ms with no fault. The figures of 0.8.0 are from an earlier sitting.

| Case | 0.8.0 | Only the gaps, with the old window | And the new window |
|---|---|---|---|
| Width 1.5, all packets lost for 0.3 s | 13.7 s after 30 s, rising | Caught up at the next look, 5 s later | The same |
| Width 1.3, nodes paused for 3 s | 34 s after 40 s, rising | Caught up 5 s later | 125 ms 5 s later, and caught up at the next look |
| Width 0.83 for 15 s, then 1.2 | It fell only at width 4. | 2.0 s at worst; caught up 10 s later | 1.4 s at worst; caught up 10 s later |
| Width 1.5, paused for 0.3 s and 1 s; width 2, for 3 s; width 3, for 3 s and 10 s | Rising in each | Not run | Caught up at the next look in each |
| A model of the link: the queue 8 to 18 s after an outage of 10 s, at width 1.3 | | 5.8 s | Under 0.1 s |

So the repeats were the whole collapse. The window gains a short queue for polls and questions, and lets a long, wide link be filled.

**What is left.** A writer that hears nothing goes on sending at its pace, since it may only be deaf. So an outage leaves up to 16 MB queued for each replica, which drains once before anything more is sent.

## The fault, for tests

`bench` has `narrow_link`, the simulator draws it and has a story, and the audit stalls the nodes behind throttled gateways.
Our first `narrow_link` scaled each direction by its own traffic. The acks' direction then choked, and 882,400 records had no verdict. A real link is as wide both ways.
Our first story had large batches, and passed even with blind repeats put back, since the story's writer stops sending when it is far behind. It also took 17 s a seed. The present one failed 1 seed of 3 with them put back.

## A late backlog on a narrow link

The tester cut a gateway off past its grace behind a narrow link. Its late backlog then filled the link, and pictures had not caught up after 60 s.
The side stream had no window of its own. With one, they caught up after 41 s, and trailed by 6.3 s at worst.

**Why a window was not enough.** A side batch was up to 256 kB, three times over, and always one was on its way. The live stream keeps its pace, so the queue grew until that one batch for each round trip was just the spare width. The lag was thus the batch divided by the spare width.

We had planned one window for both streams of a group. That would leave the other groups out, and could starve a look-up behind a live stream that is stuck. The side stream's own acks show the same queue, so it needs no other stream:
its batches are no larger than its window, which starts at 16 kB, it has no pace, and after a wait of over 50 ms it rests three times as long.

`bench`, two groups, one gateway that is cut off for 3 s. Old and new ran at the same time on three busy cores, once each. The three parts were not measured apart.

| | Worst picture while the backlog drains | The last late verdict |
|---|---|---|
| 20,000 records a second, width 1.33, before | 816 ms | 3.2 s |
| After | 148 ms | 4.1 s |
| 400,000 a second on a wide link, before | 29 ms | 3.0 s |
| After | 30 ms | 3.2 s |

The tester's script, with real devices behind `tc`, was lost with its machine, and was not run again.

**A shorter queue.** The least window, three times over for each of two groups, was still a seventh of a second of the spare width. It is now 4 kB, and the side stream keeps a queue of 5 ms and rests after a wait of 10. One run each, on shared cores:

| | Pictures in the first 2 s of the drain, p50 and worst | The last late verdict |
|---|---|---|
| Width 1.33, before | 70 and 159 ms | 3.8 s |
| With only the shorter queue | 48 and 104 ms | 4.0 s |
| And the smaller window | 36 and 78 ms | 4.1 s |
| A wide link, before and after | No change | 3.0 and 3.0 s |
| The same, with every node stopped for 20 ms in each 30 | No change | 3.1 and 3.1 s |

## Every case, with real devices

100,000 records a second behind `tc tbf`, one run each on four shared cores. The lag is 95 to 123 ms with no fault, and was looked at every 5 s. The rule allows 2 *d* / *s* + 1 s, for an outage of *d* with a share *s* to spare. No record was rejected, and there was no gap.

| Width | Outage | Allowed | Caught up by |
|---|---|---|---|
| 1.5 | All packets lost for 0.3 s | 2.2 s | The first look |
| 1.5 | Nodes paused for 0.3 s, and for 1 s | 2.2 and 5 s | The first look |
| 3 | Paused for 3 s, and for 10 s | 4 and 11 s | The first look |
| 2 | Paused for 3 s | 7 s | The first look |
| 1.3 | Paused for 3 s | 21 s | 146 ms at 5 s, and 103 at 10 s |
| 0.83 for 15 s, then 1.2 | 2.7 s behind | 28 s | 158 ms at 10 s, and 106 at 20 s |

A look every 5 s cannot confirm a bound that is shorter than that.
