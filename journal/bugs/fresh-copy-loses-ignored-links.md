# A fresh `cp -a` leaves out ignored links

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Found by** the tester of the last two fixes. It came with a7c96c6e. With 0.2.0 the copy fails for all of these names.

**Symptom.** A synced file has 40 more names in an ignored `node_modules`. After `rm -rf p; cp -a src/p .`, ten of them have failed with `EXDEV`, and are missing. The source has them.

**Cause.** [That fix](second-copy-sends-relinked-ignored-name.md) notes each path that an ignored file has just left in the file's held mark, which takes 4 KiB.

**Why the fix stays.** Without it a name is sent in silence, and with it `cp` fails aloud. Linking with no note once the mark is full would bring the leak back for those names. That was not tried.

**Near it.** In one run each, before and after a7c96c6e, a second `cp -a` failed at once with only three such names, and two were gone or wrong. The cause is not known.

**Test.** The script shows it.
