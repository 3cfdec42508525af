# A guest was told too much, and too little

**Who found it.** An independent test of access.

**How it showed.** A guest's errors had addresses, paths and the server's credential, and its tags had its devices' addresses. It got 404 for a dataset that was made again.

**Cause.** `denied` and `invalid` were taken for the guest's own mistakes. A dropped dataset's catalogue decided what was hidden.

**Fix.** Only `usage` and `not_found` keep their words. Private tags are dropped before selecting and listing. A dropped dataset is noticed first.

**Tests.** Three tests of guests in `test_rights.py`.

**Cost.** A guest is not told why it was denied.
