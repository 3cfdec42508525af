# A recovered directory showed settings that its groups did not have

**How it showed.** The directory was forced to go on from a disk that had missed changes of retention. `dataset list` said an
hour, while the groups expired after 23 s, and took no new settings.

**Cause.** A group takes only a higher version of its settings, and the catalogue's count had gone back.

**Fix.** The directory's writer takes the lateness, retention and holds of any group that is ahead of it, under a higher
version. An anchor refuses a shorter list of groups, so that a group which the catalogue has lost is never left out of a
picture in silence.

**Test.** `test_settings_that_the_directory_lost_come_back_from_the_groups`.

**Cost.** None. A hold that comes back has a new number, and has lost its reason.
