# An amendment went to a name's later holder

**Who found it.** An independent test of the clients.

**How it showed.** A sensor was renamed, and a new one took its name. A file of the old one then went into the new one for ever, and its reports showed twice.

**Cause.** Amendments knew only the present names.

**Fix.** A file is refused if another sensor has given up its name since its first row. `--sensor` settles it, and means the present name. Captures and spools find their sensors as before.

**Not taken.** Going by the name of the rows' instant. A file that was printed with the present names would then go wrong in the same way.

**Test.** `test_a_name_that_has_changed_hands_since_is_not_guessed`.

**Cost.** Such a file needs `--sensor`.
