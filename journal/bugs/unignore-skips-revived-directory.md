# `unignore` succeeded and left a file ignored

**Found by** the folder's simulation, once its excuse for held files ended with their gap.

**Symptom.** In 8 of 300 schedules a file that no rule covered was still ignored after `unignore`. A second one sent it.

**Cause.** Another device had deleted its directory, with the rules in it. Sending the file brought the directory back without them, which opened a gap, and that held the file.

**Fix.** `unignore` first forgets the last rules of deleted directories.

**Test.** `TestUnignoreSendsAFileOfADirectoryThatWasDeletedWithItsRules`. Each schedule now ends with an `unignore` of everything.

## Three older seeds

Each was replayed on its commit, and none is a fault of the product. They pass today only because the schedules have moved, so the model can still fail so.

| Seed | What happens |
|---|---|
| 740611 | A move replaces a directory that has nothing in it but an empty mirror of a deleted one. The model counts that as an entry. |
| 740799 | The rules of `b/` were a save that a power cut tore. They were never read, so their gap holds every new file there, and the model expects only those that a pattern matches. |
| 931931 | A placeholder left during an unrelated call. Its author had lost the content to a power cut and given the save up. The device had that header, and the model does not expect it to take effect during a call. |

Of seeds 1 to 300 and 1000 to 1299, in both kinds of schedule, one fails now: 1284 of `TestSchedules`, whose listing is like that of 740611.
