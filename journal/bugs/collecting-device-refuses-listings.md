# A collecting device refused listings and reads

**Symptom.** Found by a model testing everyday work on 0.3.0. While a large edit downloaded after a start, `ls` and `cat` failed at once with `EAGAIN`.

**Cause.** `Doubt` refused the outdated file, but no reader waited for what it was refused for. A listing looked up each such name, and failed with it.

**Fix.** One function, `overtaken`, now decides both the refusal and the wait, so a read is refused only if the content cannot advance. The reader has that content fetched first. The mount waits outside its lock, and lists such a name without looking it up.

**Test.** `TestEveryReaderFetchesAnEditThatIsOnItsWay`, `TestTheEarlierVersionIsReadOnceItsSuccessorCannotCome`.

**Left.** `ls -l` looks each name up, and so waits.
