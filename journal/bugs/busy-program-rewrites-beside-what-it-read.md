# A busy program's rewrite made a copy of what it had just read

**Found by** the lab's smoke test on the mount, after the rule for second readings was made stricter. Release 0.3.0 did not have it.

**Symptom.** A long-lived program opened a file to read and write, read all of another device's version, and wrote a new text. That version came back as a conflict copy.

**Cause.** A second reading counted only if the process had written nothing else since, as it may have gone into a backup. A server, or any program that logs, is never so silent.

**First fix.** A save through the descriptor that read the version counted as a silent one. A tester then lost an edit with it: a program backed the file up through that descriptor, and saved its old buffer with the same line changed.

**Fix.** Such a save replaces the version if it is a new text: it has under half the lines of each earlier version, and takes no change back. Otherwise the stricter rule stands.

**Left.** A program that backs a file up through the descriptor by which it then writes an old buffer, and has changed most lines of that, replaces the edit. It stays in history.

**Test.** `TestABusyProgramMayRewriteWhatItHasReadThroughTheSameDescriptor`, `TestABackupThroughTheDescriptorOfAStaleSaveIsNoReading`, and `TestSmoke`.
