# The console showed values under the wrong instant

**How it showed.** While following, a click in the picture's box froze its text, and the table moved on.

**Cause.** A focused box is not written to, so that typing is not disturbed. Nothing stopped the table.

**Fix.** While the box has the focus, the picture is read at the box's instant. Only text that a person has typed is left alone.

**Test.** `test_the_picture_stands_still_with_its_box`.

**Cost.** None.

**What would not do.** Writing to the focused box would undo a selection just before it is typed over.
