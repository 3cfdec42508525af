# A stranded spool could not be read

**How it showed.** After a dataset was made again, or a cluster was restored, `status` named spooled files that [no gateway would send](a-spool-of-another-life.md). Its only advice was to remove them.

**Not taken.** Sending them unasked: the dataset may have been dropped to be rid of such records, and a new sensor with the old name may be a twin.

**Fix.** `import` reads a spool with the spool's own reader, into an archive or a late log. A spool has only ids, so the sensors are looked up by the life in its labels: in the directory's log, which
keeps dropped datasets, and in the gateway's copies of the catalogue. A copy used to be removed or overwritten just when it was needed, and is now set aside. With neither, the records still import, under numbers.

Twins get their names in the order in which they answer. So a device's records go to the sensor with its address, gateway and channels, and never to a namesake.

**Cost.** One life's records are in memory together. Frames that came before their own times are counted and left out, since a file's rows can only be `late`. The files are removed by hand.

**Tests.** `tests/system/test_stranded_spool.py`.
