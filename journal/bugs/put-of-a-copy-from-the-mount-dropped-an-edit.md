# `put` of a copy from the mount dropped an edit

Recorded as a known fault of 0.4.0.

**Symptom.** Two copies were taken from the mount and edited. The second `put` left the first one's edit only in history.

**Cause.** A local file with no note replaced this device's own version, unless a command had read the path. Programs' reads did not count.

**Fix.** The mount records which versions of a file programs have opened, and `put` keeps both if they have read only earlier ones. It also keeps both if the local file is nearer to an earlier version, whoever has read what. That covers a text from an export, and a look between the two puts.

**Not chosen.** Never letting an unknown file replace other bytes gives a copy at each `put new.txt notes.txt`, on one device with no reader. What stays open for that: a binary copy from an export, or one that is put after the later version has been read here.

**Cost.** One more record at a file's first opening. A spare copy when an edit takes back most of the last change.

**Tests.** `TestPutSparesWhatACopyFromTheMountHasMissed`, `TestPutOfCopiesThatAreTakenInTurnMakesNoConflict`, `TestWhatIsMadeFromAnEarlierVersion`.
