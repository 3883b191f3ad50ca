# A busy program's rewrite made a copy of what it had just read

**Found by** the lab's smoke test on the mount, after the rule for second readings was made stricter. Release 0.3.0 did not have it.

**Symptom.** A long-lived program opened a file to read and write, read all of another device's version, and wrote a new text. That version came back as a conflict copy.

**Cause.** A second reading counted only if the process had written nothing else since, as it may have gone into a backup. A server, or any program that logs, is never so silent.

**Fix.** A save through the descriptor that read the version counts as a silent one. It still makes a copy if it keeps a line of an earlier version and is nearer to that.

**Left.** A program that backs a file up through the descriptor by which it then writes an old buffer, and keeps no line of that, replaces the edit. It stays in history.

**Test.** `TestABusyProgramMayRewriteWhatItHasReadThroughTheSameDescriptor`, and `TestSmoke`.
