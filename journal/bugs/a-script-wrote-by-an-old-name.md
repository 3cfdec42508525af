# A script saved a record in a sensor that had lost its name

## How it showed

An independent test of sites cut one off, gave a sensor's name to a new sensor, and started a script in the cut-off site. When the cut ended, its record was acked, and stored in the retired sensor.

## The cause

The script took its catalogue from the local directory replica, and bound the name by that. Readers compare their catalogue with each group's `labels_version`, but writers did not.

## The fix

`OldNames` makes a script that started without the directory's writer judge nothing until its group's config, or a newer catalogue, shows that its names stand. If one does not, or no catalogue comes in 3 s, the script stops with an error. So while the directory is down, a script that has only an outdated copy is refused even if the change was to another sensor.

## The test

`tests/system/test_old_names.py`.

## What was tried, and what is left

A script that was already running when it was cut off still writes by the names that it had, until it has fetched the catalogue again.
