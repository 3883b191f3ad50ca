# Writes past the limit on open files were lost at a kill

**Found by** a model testing heavy loads in 0.3.0.

**Symptom.** With 1,024 descriptors and 1,500 open files, every `write` succeeded, and a kill lost 498 of them.

**Cause.** Each draft kept a descriptor. A write whose draft failed succeeded all the same, also on a full disk.

**Fix.** Drafts stay open only while 16 files or fewer are held. A write that cannot be drafted fails, and the file gets back its size.

**Cost.** An open and a close for each write, while many files are open. On a full disk a small `write` fails, where only its `close` did.

**Test.** `TestMoreOpenFilesThanDescriptorsOutlastAKill`, `TestWritesThatSucceedOnAFullDiskOutlastAKill`.
