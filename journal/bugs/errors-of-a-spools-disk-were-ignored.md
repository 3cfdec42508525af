# Errors of a spool's disk were ignored

**Found by** an independent test of the spools. Reading the code found the others.

**How it showed.** `serve` started on a full disk, and did not store its slot. Its next run had another port, took another slot, and sent none of the accepted values.

**Cause.** The result of the write was dropped. So were a failure to read or set aside the copy of the catalogue, which was then overwritten, and a failure to list a folder, after which a moved file could replace another.

**Fix.** `serve` answers 503 until its slot is stored, and tries again at each write. The other errors end the step that met them, and are logged. A new folder's name is synced.

**Cost.** A server with no `--slot` and a full disk takes no write at its first start, even if the cluster is well.

**Found afterwards.** On a full disk, a run could not rewrite the marker of a run that it had overlapped, and so let the frontier pass that run's records. It now borrows the files, as from a run that hangs.

**Tests.** `test_a_server_takes_no_write_until_it_has_stored_its_slot`, `test_a_catalogue_that_cannot_be_read_is_not_replaced`.
