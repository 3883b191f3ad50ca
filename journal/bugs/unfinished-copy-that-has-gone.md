# An unfinished file's copy counted after its deletion, and a restore left it out

**Found by** a model testing [unfinished files](../unfinished-files.md), before their release.

| Symptom | Cause | Fix |
|---|---|---|
| Another device deletes `NAME (unfinished …)` while its program is idle. The writer says "Safe", and `sync` passes, with the bytes only in a draft. | The mount remembered that it had saved the copy, and never looked again. | It looks the copy up, and saves it again if that has gone or changed. |
| `rm -r` of a directory with such a file, and `restore`, give the directory without it. | The copy was deleted in its writer's name, so it passed for that program's tidying. | It goes in the name of whoever deleted the file. |

**Cost.** One lookup a tick for each idle unfinished file. A copy that is deleted comes back for as long as its file is open.

**Tests.** `TestAnUnfinishedFileIsSavedAgainIfItsCopyGoes`, `TestARestoredDirectoryHasTheCopyOfAFileThatWasOpen`.
