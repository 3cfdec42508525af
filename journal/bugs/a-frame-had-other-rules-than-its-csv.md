# `import_table` read headings by other rules than `import`

**Who found it.** An independent test of the clients.

**How it showed.** From pandas, `angle_deg` near 180 had a mean of 0, `V (A)` was in amperes, and a bad STAT flagged nothing.

**Cause.** Python had its own copy of the rule for units, which the fixes to CSV did not reach.

**Fix.** That copy is gone, and the table goes through the code for CSV.

**Tests.** `test_a_frame_means_what_its_csv_file_does`.

**Cost.** A long table whose column `unit` changes within a sensor is now refused, as its CSV file is.
