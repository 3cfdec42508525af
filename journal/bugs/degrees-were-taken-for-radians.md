# Degrees were taken for radians, and a named STAT was not published

**Who found it.** An independent test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| `polar(m, a)` of a channel at 90° had an angle of 116.6°. | Only `NAME.angle` was converted. | `polar`, `sin`, `cos` and `deg` convert whatever has the unit of degrees. A product has no unit, so `a * pi / 180` means what it did. |
| `publish` sent a STAT of 0 for 0x2000 under `North:STAT`. | It knew only the bare heading. | It uses the import's rule for headings. |

**Tests.** `test_a_function_of_an_angle_goes_by_its_unit`, `test_a_tables_stat_is_passed_on`.

**Cost.** None.
