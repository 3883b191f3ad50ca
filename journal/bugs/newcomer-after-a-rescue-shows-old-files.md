# A rescued laptop's newcomer showed old files

**Symptom.** A rescued laptop invited a phone while the desktop was off. The phone gave the earlier version of a file that the hubs had not kept, and `sync` succeeded.

**Cause.** A rescued machine passes on no mark that it has from an inventory. To the newcomer a synced save then looked like an unsynced one that nobody holds, which hides nothing and is no reason for doubt.
The same went for files that the machine had yet to fetch from the hubs, even in a circle of one.

**Fix.** While it fetches files that it lists, the machine claims nothing, so a newcomer is not filled by it.
And in a circle where another device has come in by a rescue, a device that has just been filled doubts each save that waits and has no known holder, until that comes or every member has answered. It refuses only those names.

| Other options | Why not |
|---|---|
| Send the beliefs to the newcomer | It would list the same folder, but a thief's marks would spread, by a new frame and a new field of the note. |
| Have the machine claim to doubt for as long as it believes | It gives up a file only on the word of members that are whole. With the desktop gone, it and the newcomer would wait for each other. |

**Tests.** `TestANewcomerDoubtsWhatARescuedSponsorOnlyLists` and `TestANewcomerWaitsWhileARescuedSponsorFetches` in `internal/replica`.
