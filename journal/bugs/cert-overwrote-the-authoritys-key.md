# `cert --out` overwrote the authority's key

**Who found it.** An independent test of the operator's tools.

**How it showed.** `cert x --role reader --out certs/ca.key` exited 0, and the key was gone. So it was with the register, and with a node's credential.

**Cause.** The file was replaced whatever it held, since that is how a credential is renewed.

**Fix.** It exits 8 if the file is not a credential, or is another holder's own in the folder of certificates. An empty file, and a credential anywhere else, are still replaced.

**Test.** `test_a_new_credential_replaces_no_file_that_the_cluster_needs`.

**Cost.** A damaged credential outside that folder must be removed before `--out` can name it.
