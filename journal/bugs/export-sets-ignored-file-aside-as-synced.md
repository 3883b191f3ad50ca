# A repeated `export` set an ignored file aside under a name that `put` sent

**Found by** a model that tested [the fix that keeps edits](export-overwrites-edits.md), which caused it for plain files.

**Seen.** Export, change an ignored `.env`, and export again. The first copy became `.env (conflict from get TIME)`, which no rule covers. `put --replace` of that backup sent it to every device.

**Cause.** Ignored files have no history, so each changed one counts as edited. The items of an export did not say that they were ignored, so neither a file nor a unit around it got an ignored name.

**Fix.** They say so. A plain file always gets such a name, since an export cannot know what the earlier copy was.

**Cost.** An edit that an export has set aside is saved as ignored, until it is renamed.

**Left,** by reading: a unit gets an ordinary name if the folder no longer has any ignored file in it. A rule that spells out the unit's name then does not cover what the old copy had.

**Test.** `TestWhatAnExportSetsAsideOfIgnoredFilesIsNeverSent`.
