# An old writer declared a sensor in the next dataset of that name

**How it showed.** Just after `dataset drop` and `create`, an old writer's `declare` failed, yet its sensor was listed in the new dataset.

**Who found it.** A tester.

**Cause.** A request named its dataset, and only the client checked for a drop, by a catalogue that might be old. Raising `lateness`, noting imports and finishing an archive were the same.

**Fix.** Each change that a writer asks for carries its dataset's anchor, and the directory refuses it if that group was dropped. Imports and device gateways now follow one dataset, as other writers did.

**Test.** `test_a_writer_of_a_dropped_dataset_declares_nothing_in_the_next`.

**Cost.** One more field in the request. A client or a directory of an earlier release is not guarded.
