# A standby took over before it heard its device

**Who found it.** The promise audit, once, on an overloaded machine (`--seed 945471 --classes`).

**How it showed.** After a gateway of the pair had been killed twice, 1,584 on-time records were `late`. That would be 24 frames of one group's 66 sensors, which pointed to one takeover.

**Cause.** The run's folder was gone, so this comes from reading the code. Three unit tests then showed it.

- A standby waits a whole grace while one of its sensors is silent, but that left out released sensors. A sensor that only the spool knows counts as released. So a restarted gateway whose device had not answered yet took over after 10 ms, once a `lateness` had passed since its start.
- The long wait also ended with the first frame that came, although the writer might still hold unsealed frames from before that one.

**Fix.** A sensor that no source has taken on counts as unheard. The long wait lasts until the writer has sealed past the moment at which the last such sensor was heard again.

**A race in the audit, which may be the cause instead.** A gateway may print `ready` just before it is killed the second time. If the audit read that line after the kill, it took the successor for ready, and began the next fault with no sound gateway left. It now ignores that word from a process that it has ended.

**What failed.** Three runs of that seed on four overloaded cores showed nothing: two did not get through their set-up, and one was stopped after ten minutes.

**Tests.** `StandbyThatLacksFrames.*`. Before the fix, 100 to 200 of about 1,200 frames were not saved in each of three.

**Cost.** If the writer dies in that time, reads stall for its grace and not for 10 ms. A standby whose spool named a device that it no longer listed [stayed that slow](a-removed-device-made-takeovers-slow.md).
