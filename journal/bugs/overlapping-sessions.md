# An untimed record can be `unknown` among over 48 overlapping sessions

This is a limit, and the refusal is truthful. A key may be judged only if it has had no verdict. Once records have expired, what is kept does not show which sessions had one, and any subset of them may have.
So an exact answer takes memory for every session, and a writer may begin one with each record. A group keeps 17 sessions of a sensor exactly and the rest in 32 ranges of time, and only the range that the horizon is in is in doubt.
[The entry on forgotten sessions](a-forgotten-session-was-unknown.md) has the other options. More ranges would only move the limit.

The test that was expected to fail asked for the impossible. Two replace it: 48 sessions are exact, and among 400 no key gets a second verdict.
