# Python waited before a sensor's first record

## How it showed

An independent test of the Python package appended a breaker's first record while its group was down. It was `late`, though `write` saved the same record.

## The cause

`append` waited until the sensor's group was ready before it gave the gateway the record. The writer's open stream went on sealing meanwhile.

## The fix

A record with a time does not wait, so for it another writer shows in the verdict, and no longer as `Denied`. The first version let no record wait, and failed an existing test of `Denied` that had not been run.

## The test

`test_python_appends_a_sensors_first_record_while_its_group_is_down`. It checks that `append` returns during the outage. Its lateness is too long for the record to be late.
