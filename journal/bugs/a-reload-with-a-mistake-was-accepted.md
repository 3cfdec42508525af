# A reload with a mistake was accepted

## How it showed

An independent test of the gateway gave a PMU a new `name` and a misspelt `class`. The log said `reloaded`, and every frame from then on was thrown away.

## The cause

A reload checked only the file's syntax. Whether a sensor could be had was found out at the next frame, when the old route was gone.

## The fix

`check_reload` works out what each route would become, and runs the real `SensorChooser` and the directory's own `decide_registration` on that. So it also refuses a name that two devices would share, a retired name and an invalid tag, with no second copy of those rules. It refuses a missing interface that replaces a present one. A file that names a new class cannot be reloaded while the directory is down.

## The test

`tests/system/test_reloads.py`, and `test_a_reload_to_a_misspelt_interface_is_refused`.

## What was tried, and what is left

The first version missed a device whose address changed too, which an independent test showed. Such a device is now followed by `formerly`, or if it is the only one replaced. A device that has never been heard cannot be tried out.
