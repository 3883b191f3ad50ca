# Small false statements on the two pages

**Found by** the tester of the pages.

| It showed | Cause | Fix | Test |
|---|---|---|---|
| A green "No" stayed after an unlock | The page was drawn once | It is live | `TestConsoleSaysWhetherALaptopWasUnlocked` |
| "Ann Lee" with one space and with two looked alike | Browsers join spaces | The console marks such spaces | `TestConsoleKeepsLikeNamesApart` |
| Evict said that nobody was online, minutes later | A page with a confirmation must not change under it | It says when it was drawn | the same |
| Offboard's warnings named two devices `laptop` | They had only the name | Twins have their ids | `TestWarningsTellTwinsApartAndAllowForADeviceThatLeft` |
| "No other device has the files", of one that took them into a new circle | Only members were counted | It says that the device has left | the same |
| Healthy hubs were down after the console was paused | Its own silence was taken for theirs | It dials again before it answers | `TestConsoleDoesNotBlameTheHubsForItsOwnPause` |
| "Nobody else has heard yet" and "has yet to fetch" stayed | Neither is drawn again | Each gives its time | in `ui_test.go` and `ui_journey_test.go` |
| A conflict copy's history called the file the copy | The label went by the page's path | It goes by the version | `TestUINamesTheCopyInACopysHistory` |
| Search never said "not on this device" | The row had no such mark | It has | in `ui_journey_test.go` |

Making Files live was ruled out: its links are encrypted afresh each time, so the keyboard's focus would be lost every two seconds.

**Left.** A directory's row says nothing of what is here, unless it is pinned. That would take a walk of every tree below for each listing.

## On the user's page of 0.3.0

**Found by** a model. The tests run in Chromium.

| It showed | Cause | Fix | Test |
|---|---|---|---|
| "Nobody else has heard yet" above "Safe to close the lid" | The notice after a form is drawn once. Giving it a time was not enough. | Only the live verdict says who has heard | `TestUIStopsWarningOfARemovalOnceAHubHasIt` |
| A mass change's notice, after its undo | It went only by age | It goes once a member's undo covers the change's dates, even if that undo could not bring all back | `TestUIUndoesAMembersMassChange` |
| "Last heard from 9 minutes ago" of a member that had just frozen | Only frames counted, and an idle member sends none | Heartbeats count | `TestAnIdleMemberWasHeardFromUntilItFroze` |
| "Paused", whether or not files were safe | The pause came first in the headline | It says both | `TestUISaysWhetherAPausedDeviceIsSafe` |
| "Starts when you log in", after a refusal | A new launcher took the service's file for proof | Only the page that saw it start says so. Any page warns if there is no service. | `TestSetUpClaimsOnlyWhatHolds` |
| Another place for the folder, after "Stop it" | Only the page noted where it mounted | `up` does too | the same |
| A new phrase after Back, without a word | Each drawing makes one | It says so | the same |
| The owner phrase was taken as a passphrase | Nothing checked | It is refused | `TestTheOwnerPhraseIsNoPassphrase` |
| An ignored upload was on its way to synced | The put's answer was dropped | It says that the file stays here | `TestUISaysWhereAnUploadGoes` |
| An upload made a renamed directory again | A put makes its parents | The directory is looked for first. A rename during the upload still has that effect. | the same |
| Deleted was full of git's temporary files | It entered units | What their programs delete is listed only from inside | `TestUIKeepsBothSidesOfARepository` |
| "dial tcp" | The system's words | They are reworded | `TestUIIsNotSafeOnADepotThatIsOff` |
| Winter's zone beside a summer's date, and the second of an hour that comes twice | The label was today's, and the page had its own parser | It names both zones, and shares the commands' parser | `TestUIReadsATimeAsTheClocksThenWere` |
