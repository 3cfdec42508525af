# A wait for a cause had no last resort

**Who found it.** A reading of every wait, after [an effect had held the frontier for good](an-effect-of-a-rejected-cause-held-the-frontier.md). Neither case below has been seen in a running cluster.

**How it showed.** In unit tests, two more waits never ended:

- The log lacked the cause, and its writer got acks but gave no useful answer: none at all, or "saved, content unknown".
- A writer with 16,384 questions dropped any other, even the oldest effect's, for which all those could be waiting.

**Cause.** While a writer claimed the sensor, only that writer's word could rule a cause out.

**Fix.** Urgent questions have room of their own. And a cause is ruled out once its writer has been seen to get acks for 10 s, beyond the lateness and the grace, without giving a reason to wait.

These are the waits, and what ends each:

| The effect waits while | It ends with |
|---|---|
| The writer has the cause in a batch | The ack, or the end of the stream |
| The writer has it in a line, behind a cause, a gap, a look-up or a move | That wait's end. A cycle is broken at its greatest key. |
| The writer has not read its sources as far as the cause was due | Reading on, which the oldest effect forces |
| The writer is taking the sensor on, or seeks its group | The tails, or the end of the stream |
| The writer has let it go, and the log is searched | The search. A tier that is down ends the wait of an effect that holds a seal. |
| The sensor has no writer | The lateness, and at most a grace |
| The writer is silent, or its answers settle nothing | The end of its stream, or the new rule |
| The cause's group is down, or only the directory could name that group | The end of the outage |

**Not taken.** A limit on every wait. It would turn each long outage into rejections of effects whose causes are saved, against P10. So an outage still holds the effect's frontier for as long as it lasts.

**Not tried.** A search that meets a block which no replica can read seems to be repeated until that block is mended.

**Tests.** `Causes.OneIsAwaitedOnlyWhileItsWriterOrAnOutageExplainsIt` and `Causes.AWriterThatIsFullOfQuestionsStillAnswersTheOldestEffects`.

**Cost.** If a writer goes on writing but answers no question for that long, an effect is rejected although its cause may be saved later.
