# An import took the group id of a lost dataset

**How it showed.** A dataset was made, and the `directory` folders were put back from before that. The next `import` exited 5.

**Who found it.** A tester.

**Cause.** The new archive got the lost one's id. Its nodes still had that group, of another life, and refused to make the new one. No anchor lists such an id, so the directory could not know.

**Fix.** Each node says which id is above all of its groups. Whoever asks for a new group passes that on for the nodes that it has chosen.

**Test.** `test_an_import_takes_no_id_of_a_dataset_that_was_lost`.

**Cost.** One more round trip to make a dataset or add a group, and a field in each of three messages.

A second tester found that only the new group's own nodes were asked. A later replacement could then bring it to the lost group's node, which aborted if 0.2.0 had made both.
Every node is asked now, so a dead one delays a new dataset by the wait for its answer: `test_a_group_on_other_nodes_takes_no_id_of_a_lost_dataset`.
