# A name with stray spaces made another sensor

**Who found it.** An independent test of `write`.

**How it showed.** A line for "relay " was saved to a new sensor.

**Cause.** Any text is a name.

**Fix.** `write` refuses a new name that is a known one with spaces around it.

**Tests.** `test_stray_spaces_make_no_second_sensor`.

**Cost.** If the name with spaces comes first, it is still taken, since such names are allowed.
