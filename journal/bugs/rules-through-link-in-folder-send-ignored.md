# Rules behind a link in the folder were not read ahead

**Found by** the tester of the undone fixes for copies. It came back with d4439b66, and 0.2.0 has it.

**Symptom.** The `.lockboxignore` of a project outside is a link into the folder, and meets another link there. `cp -rL` brings over 32 MiB before the rules, and `.env` is sent.

**Cause.** Since the device [stopped calling its own mount](kill-during-linked-copy-wedges-device.md), the rest of the path went to `Folder.Open`, which follows no link.

**Fix.** `sources.locate` walks the whole path. It asks the folder about names inside the mount, and the kernel about the others.

**Test.** `TestRulesAtASourceAreFoundThroughLinksAndBindMounts`.

**Cost.** One look-up in the folder for each name inside it, once for each directory of a copy.
