# A copy from a bind mount of a directory sent an ignored file

**Found by** the tester of the undone fixes for copies. It came back with d4439b66, and 0.2.0 has it.

**Symptom.** A directory of the folder is bound elsewhere. `cp -a` copies a project from there into the folder, with over 32 MiB before the rules. `.env` is sent.

**Cause.** Since the device [stopped calling its own mount](kill-during-linked-copy-wedges-device.md), `sources.locate` knew only the mount's root.

**Fix.** The kernel gives the inode number of what is bound without asking the device. The mount's table has that node, and so its path in the folder.

**Cost.** A pass over the directories that the kernel knows, once for each directory that is copied from a bind mount.

**Left.** From the code: a rules file that is itself bound elsewhere, alone, is not read ahead.

**Test.** `TestRulesAtASourceAreFoundThroughLinksAndBindMounts`.
