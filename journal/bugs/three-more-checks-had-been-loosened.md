# Three more checks had been loosened

**Who found it.** A reading of the changes to the checks since 0.4.0. The product passes them as they are now.

| The check allowed | Now |
|---|---|
| A whole grace for a takeover until the dead writer's seal was `lateness` and 35 ms past its partner's start, where 0.4.0 had 100 ms | Both must hold. The simulator draws at most 30 ms of `lateness`, so no seed was affected. Above 70 ms a new standby does wait longer, [as it must](each-of-a-pair-has-a-grace.md). |
| The audit asked nothing more of a restore that ended before its kill, until the final comparison | It compares the digests at once as well, and one dataset must answer. |
| In half the seeds a group first had ten times its outage to recover with no operator, and only then did the deadline with one begin | Every seed has the operator's deadline from the end of the faults. One run cannot show both, so `sim --unprompted` demands the other, in 500 more seeds. |
