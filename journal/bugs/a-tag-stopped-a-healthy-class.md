# A tag stopped a healthy class while another was down

**Found by** an independent test of triggers.

**How it showed.** With the class `remote` down, one of its sensors was tagged. The events, globs and triggers of the class `quick` then failed until it was back.

**Cause.** A change of labels got its instant only once every class had heard of it, and every reader that had heard of it waited for that.

**Fix.** A change needs only the classes that its sensor was ever in, and only their readers wait for it. If those are several, the directory first asks their groups, and refuses the change unless all answer. It does the same before it moves a sensor with such a change pending to another class.

**On the way.** Logging such a change and telling the groups later would refuse nothing. But it needs a second version for the change, which a client of 0.7.0 would not apply, and so would show wrong names.

**Tests.** `test_labels_and_classes.py`; `Classes.ARenameNeedsNoClassThatNeverHadTheSensor`.

**Cost.** A sensor that has changed class cannot be renamed or tagged while either class is down. If one fails in the milliseconds between its answer and its term, the other still waits for it.
