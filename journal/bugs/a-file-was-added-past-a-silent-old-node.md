# A file was added past a silent old node

**How it showed.** A tester paused the last node of 0.3.0 in an upgrade, and ran `import --amend`. Once the sensor's own record came, that node showed both and the others one, at one revision.

**Cause.** The import asked only the nodes that answered for their release.

**Fix.** A silent replica of the dataset counts as old, unless a peer has heard otherwise in its Hello. Hellos of 0.3.0 and 0.4.0 are alike, so only a later node can be vouched for.

**Tests.** `ASilentNodeCountsAsOldUnlessAPeerHasHeardOtherwise`, `test_a_file_is_added_while_a_node_is_down`, and the tester's script on both releases.

**Cost.** `--amend` exits 8 while a node of 0.4.0 is down, or one that has been down since before its peers last started. A byte in each Hello, and a list in a replica's status.
