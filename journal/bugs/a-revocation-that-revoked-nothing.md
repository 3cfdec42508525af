# A revocation revoked nothing

**How it showed.** `openssl x509 -text` prints a serial number below 2^63 as `DECIMAL (0xHEX)`. `cert --revoke` knew neither form, and advised adding it to `revoked`.
There it was taken for a name, and the credential went on working.

**Cause.** Any text was a sound entry, and only one spelling was a serial number.

**Options.** Separate lists of names and numbers would end the doubt, but break every cluster file. Refusing entries that `issued.txt` lacks cannot be done on a node, which has no such file.
Sixteen digits may be decimal or hexadecimal, so a long run of digits revokes both readings: with 64 random bits the other is nobody's. A short one is hexadecimal, as before, since another authority may count from 1.

**Choice.** One parser serves the command and the file. An entry that is neither a number nor a possible name is an error in the file. A number with a wrong digit cannot be told from one issued elsewhere, so `cert`, which has the register, names it.

**Cost.** A file with such an entry no longer starts a node. A certificate from elsewhere whose name has a space must be revoked by its number.
