# A stream's new name was ignored

## How it showed

An independent test of Sampled Values added `name` to an entry. Neither a reload nor a restart gave its streams that prefix.

## The cause

A device keeps its sensor under any name, unless its entry has a `name`. That was looked up only among the PMUs' entries.

## The fix

`SensorChooser::names_for` knows both kinds of entry. A stream that two named entries hear keeps the sensor of either, since which hears it first is chance. An entry whose `name` had been ignored gets new sensors at the upgrade.

The first version copied the PMUs' rule, and with it a bug: at a restart, a named entry left a sensor that an operator had renamed. An independent test found that with GOOSE. Both kinds of entry now keep a sensor that has ever had their name.

## The test

`test_a_reload_gives_a_stream_its_new_name` and `test_a_named_device_keeps_its_renamed_sensor`.
