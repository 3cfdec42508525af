# A script refused the records of a sensor that was just added

**How it showed.** For up to a second after `sensors n --add v:int64`, a running `write` or Python writer called that sensor's records invalid.

**Who found it.** A developer.

**Cause.** It looked for the name in a catalogue that was up to a second old, took the sensor for new, and tried to register it with a `float64`.

**Fix.** Before it takes a name for new, it asks the directory.

**Tests.** `test_write_goes_by_the_types_of_a_sensor_that_was_just_added`, and its twin for Python.

**Cost.** One more round trip for each batch of new sensors; a second, if the directory is out.
