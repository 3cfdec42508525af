# A heading decided, unseen, whether a mean was circular

**How it showed.** A column `delta` of 179 and -179 had the mean 0, and `Oil [deg]` got a circular mean. The import said nothing of either, and the stored unit could never be changed.

**Cause.** Only a list of words decided. Each earlier fix added words to it.

**Fix.** The report names every column that is taken for an angle, and every other that has an angle's heading or wraps as angles do. `import --angle` settles either. `sensors --angle` puts a stored channel right, as a tag that the reader applies to the channel's unit.

| Considered | Why not |
|---|---|
| Take a column that wraps for an angle | Two files of one sensor could then differ, and a current that falls from 6 A to 0 looks the same. |
| Change the stored unit | Final summaries would change. A tag has an instant, so an earlier read keeps its bytes, and `--current-names` gives the corrected one. |
| Name any step of over half a turn | Every outage of 230 V would be named. A wrap must be a short step round the circle, or the same step as the one before it. |

**Cost.** One more pass over the columns that have no common unit. Of the 34 sample tables and COMTRADE files, two get a needless note: both are noisy currents. A column that never wraps in the file is not named, but its plain mean is then right.

**Tests.** `Angles.*`, `test_a_flag_settles_angles_and_a_stored_channel_can_be_put_right`, `test_a_live_channel_becomes_an_angle_and_stays_one`.
