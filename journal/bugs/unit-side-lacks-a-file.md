# A side of a unit lacks a file

**Found by** a model that checked a record of clients' requests, in 3 runs of 18. Another traced it.

**Symptom.** Three devices worked in one unit at once. One side lacked a file that nobody had deleted (K5), and work went on from it.

**Wrong guesses.** We first blamed [the walk for the copy](unit-ended-during-its-walk-is-copied-in-part.md), which is a bug of its own. Three more runs of the checker with only units were clean. A log of each file that left a unit's view gave the cause in 40 seconds of four devices' saves.

**Cause.** A program had a file open while its unit was copied and ended. Its save went into the copy, but `alsoReplace` had it replace the version that was opened too, which is in the old directory.
A device that still held the old directory kept that version in view, since the end was parked there. The save has the copy's stamp, so it showed at once, and released the version. That device then copied its side without the file, under a new seal.

**Fix.** A save in a unit replaces no other file outside that unit. Release 0.3.0 still writes such saves, so a device also releases nothing for one.

**Left.** A save by 0.3.0 that arrives ahead of the end still takes the file. Sides that lack a file are not mended.

**Test.** `TestASaveInACopyTakesNoFileFromTheOtherSide`.
