# An index overtook the new file that its program was writing

**Found by** a model testing the fixes made since 0.4.0.

**Symptom.** `mail.idx` named a record that was in no file on the other device, for up to 30 s, or for good if the writer was lost.

**Cause.** A save followed only its program's logs. In 0.4.0 a new file became one after two seconds. Now it stays unfinished, and its copy had no place in the order.

**Fix.** A save first renews the copy of an unfinished file that has only grown, and follows that. The file must be two seconds old, have a copy, or have a name that the save's extends, or each brief output would leave a copy in history.

**Cost.** A version for each such save, as in 0.4.0.

**Test.** `TestAnIndexNeverOvertakesANewFileThatStaysOpen`.
