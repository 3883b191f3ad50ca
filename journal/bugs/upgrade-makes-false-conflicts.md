# An upgrade left a file in conflict with its own past

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Found by** the tester of upgrades.

**Symptom.** A laptop had edited a note and a video under 0.1.0, and was lost after the note had arrived. The note kept its earlier version as a conflict copy.

**Cause.** 128 carriers shared one cut, which waited for them all.

**Fix.** A carrier that replaces something is written with a cut of its own.

**Cost.** The conversion from 0.1.0 writes one more header for each file that has ever been edited. With 5,000 such files it took 1.1 s against 0.8 s, and left 8.8 MB of segments against 7.6 MB (one run each, on a busy machine).

**Still open.** A file shows as a conflict while its own content is on its way. A script shows it. And the strike that later names the cut carriers is still written for 32 at once. If that arrives before a file's content, the file waits for the other 31.

**Test.** `TestUpgradedEditsReplaceTheirFilesOneByOne`.
