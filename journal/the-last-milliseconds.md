# The last milliseconds

## The questions that only separate machines can answer

On one machine a hop takes 20 µs, and a straggler is whatever we inject. So before choosing a design we ask 30 nodes on machines of their own:

1. In the slowest pictures, which stage is late: the word to the gateway, the seal, the second row, the third row, the data, or the last hop?
2. How far does the third row trail the second, and how often is the data's one source the last of the three? The rows' times of arrival let us replay other rules.
3. What do standbys, rewriting, TLS, subscribers and chains each add, beside the floor on the same hosts?

Then 300 nodes, once: is the p99 within 10 ms, or within 1.4 times the floor, when every picture waits for the slowest of 100 groups?

The first sitting showed hosts on which each wake-up costs milliseconds, which one machine cannot imitate. So a second, as small, asks what each candidate gains there by itself.
