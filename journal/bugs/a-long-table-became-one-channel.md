# A long table became one channel

**Who found it.** An independent test of the imports.

**How it showed.** `import` of `range --long` averaged volts with hertz, and exited 0. So did any long table whose points share no times. `--amend` put new SCADA points in the class `default`, where their live values were late.

**Cause.** The reader of printed tables knew only wide ones. Sources were told apart only by rows that share a time, and only in the first 500. An amendment gave no class.

**Fix.** Each channel of a printed long table is a sensor, in a file and in `import_table`. Any other table is checked whole: a column that may name points, and has several values, gets it refused unless a flag settles it. A new sensor takes the class of its kin.

A first version matched parts of headings, so it took `humid` for an id and `thermostat` for a status. An independent test found that, and it now goes by whole words.

**Not taken.** Refusing every column of words beside one of numbers: `time,kv,breaker` is an ordinary wide table. So a long table is still missed if its values' heading is no word for "value" and its names' heading is none that we know.

**Cost.** A log with a column `value` beside words under an unusual heading now needs `--text`.

**Tests.** `LongTables.*`, `test_long_tables.py`.
