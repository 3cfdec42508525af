# A node of 0.6.0 that was down could come to serve a dataset with classes

**Who found it.** A reading of the stated limits against the promises.

**How it showed.** A class was made while a node of unknown release was down. A replica of 0.6.0 does not tell readers the last stamp of a sensor that has left, so its pictures of the old class can differ from its peers'.

**Cause.** The check covered the nodes that answered, and the directory's replicas.

**Fix.** It also covers each replica of the dataset: one that is silent must be known to a peer as upgraded. A spare is checked when it is used, so `replace`, automatic replacement and a new group take no node of 0.6.0 for a dataset with classes.

**Not taken.** Refusing a class for each dead spare would hit plain use.

**Test.** `test_no_class_is_made_beside_a_replica_of_an_unknown_release`.

**Cost.** No class can be made while a replica of the dataset has been down since before its peers last started.
