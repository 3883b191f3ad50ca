# A repository that was deleted offline could not be restored on another device

**Found by** a model that tried 21 kinds of work and deletion after the fix for [a look before a deletion](look-before-a-deletion-costs-a-file.md). One restore in 270 failed though no file was missing. That led to this, by reading, and a script then showed it every time.

**Symptom.** A laptop deletes a project while it is offline, and later syncs. In 0.4.0, `lockbox restore project` on the desktop exits 0 without HEAD, `config` and 225 more entries of `.git`.

**Cause.** Each deletion in a unit is a note, and all notes have one name, so history keeps ten of them. The others reach the desktop as bare headers, which do not say that they delete. A restore took their victims for replaced, followed 64 stubs in search of a deletion, and gave up.
For the same reason a file that git had deleted at work could pass for a part of the later deletion. That put a third device's refill [in the middle of a commit](refill-lists-what-nobody-can-send.md).

| Option | Outcome |
|---|---|
| Never thin notes | Not built. Several paths read all of a unit's past notes in one hold of the lock, and there would be one for each file of an `rm -r`. |
| Recognise them as a restore runs | Not built. `history`, the list of deleted files and refills read the same mark. |
| **Recognise them as they take effect** | Only a note replaces a note. So the stubs between two notes are notes, and their victims are marked as deleted. |

**Left.** What 0.4.0 has already taken in stays unmarked. A restore of it names the unit and fails, and works on the device that deleted it. So it is for a unit's first deletions ever, if each was another program's.

**Test.** `TestAUnitIsRestoredWhoseDeletionCameAsBareHeaders`.
