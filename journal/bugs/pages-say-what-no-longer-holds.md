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
