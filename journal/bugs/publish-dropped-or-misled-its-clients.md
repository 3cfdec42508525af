# `publish` dropped or misled its clients

**Who found it.** An independent test of the clients.

| How it showed | Cause | Test |
|---|---|---|
| With two `--channels`, a breaker's record just after a frame closed every connection. | The second read, of that sensor alone, had to match both channels. It now uses `narrowed_to`. | `test_a_record_just_after_a_frame_needs_no_other_sensors_channels` |
| With `--class`, other classes' sensors were sent as dead PMUs. | The selection ignored the classes, though the reads did not. | `test_a_class_selects_its_sensors` |
| After a forced recovery, `--resume` never served a host again. | A host's place was forgotten when `expired`, but not when `lost`. | `test_a_read_across_it_starts_again_from_the_picture_after_it` |

**Cost.** None.
