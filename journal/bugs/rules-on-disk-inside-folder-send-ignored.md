# Rules on a file system inside the folder are not read ahead

**Found by** the tester of the last fix for a copy's rules. a63074bc does not have it, and 0.2.0 does.

**Symptom.** A file system is mounted on a directory of the folder, and an outside project's `.lockboxignore` is a link to a file on it. `cp -rL` copies the project in, with over 32 MiB before the rules. `.env` is sent. It was also seen once with the source itself on such a file system.

**Cause.** Since the device [stopped calling its own mount](kill-during-linked-copy-wedges-device.md), `sources.locate` asks only the folder about a path in the mount. The folder knows nothing of what is mounted there.

**Open.** No fix has been tried. A path to that file system leads through the device's own mount, and following one could wedge it. The script shows it.
