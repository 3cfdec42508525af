# One picture stopped every read of `serve`

**Who found it.** An independent test of access.

**How it showed.** A guest's picture with 2,400 `rms` terms stopped all other clients for over 40 s.

**Cause.** Derived pictures were worked out on the reader's shared thread. The look-backs of separate terms were added up, and nothing bounded the work.

**Fix.** A long computation gets a thread of its own. A look-back is that of the deepest term, and the work for one value has a limit.

**Tests.** `LongJobs.HoldUpNoOtherJobAndAreWaitedFor`, `test_many_means_look_back_no_further_than_one` and `test_expressions_with_too_much_work_are_refused`.

**Cost.** A thread for each large derived picture. A guest can still keep cores busy with many requests.
