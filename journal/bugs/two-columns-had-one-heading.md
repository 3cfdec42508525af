# Two columns had one heading

**Who found it.** An independent test of Python.

**How it showed.** A recorder's `VA` in kV vanished from a table beside a channel named `VA [kV]`.

**Cause.** A heading with a unit could equal another channel's name.

**Fix.** That other channel becomes `values.VA [kV]`, which `import` reads back.

**Tests.** `test_no_two_columns_have_one_heading`.

**Cost.** None.
