# Python saved text with a NUL

**Who found it.** An independent test of Python.

**How it showed.** Python read "A\0TRIP" back whole, and the command read "A".

**Cause.** Only `write` checked.

**Fix.** Both ways in refuse it. NumPy drops a NUL at the end, so the text is checked before it becomes an array.

**Tests.** `test_python_refuses_text_with_a_nul`.

**Cost.** One more pass over each text.
