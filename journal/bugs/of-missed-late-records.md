# `of()` missed the late records of a sensor that was not selected

**Who found it.** An independent test of the clients.

**How it showed.** With `--with-late --sensors a`, `of("b", v)` gave the state from before a late record of b.

**Cause.** The revision was chosen by the selected sensors' groups alone.

**Fix.** A read whose expressions or conditions name other sensors asks every group for it.

**Tests.** `test_the_late_view_has_the_late_records_of_a_named_sensor`.

**Cost.** Such a read now needs every group of its classes, unless it gives a revision.
