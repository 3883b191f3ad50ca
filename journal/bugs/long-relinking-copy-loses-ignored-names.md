# A long run of links in a second `cp -a` loses ignored names

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Found by** the tester of the last fix for a copy's rules. a63074bc has it too, and 0.2.0 was not compared.

**Symptom.** A synced file has 180 ignored names. A second `cp -a` fails with `EXDEV` from ten seconds after it made the file, and each name that it has deleted stays deleted. The source has them. With 300 names, three runs did not end in 100 s, which was not looked into.

**Cause.** Links and unlinks do not prolong a hold, and each pair took about 100 ms under load. Once the file is sent, it cannot get an ignored name. From the code: the links also fail once the paths in [the file's held mark](second-copy-sends-relinked-ignored-name.md) come to 4 KiB.

**Open.** No fix has been tried. The script shows it.
