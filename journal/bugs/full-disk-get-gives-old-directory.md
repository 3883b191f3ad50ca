# `get` of a directory gave old files on a full disk

**Found by** the tester of the fixes to full disks.

**Showed.** After a start on a full disk, `cat d/f` was refused as out of date, but `get d` exited 0 with the old `d/f`.

**Cause.** Members were asked about the directory's name, and about none of the names in it.

**Fix.** While there is no room for their news, `get` asks about each entry, and fails at a file that has changed.

**Test.** `TestGetOnAFullDiskGivesNoOutdatedFile`.

**Cost.** In that state each entry costs a round trip, and a directory with one outdated file cannot be got whole until there is room.

**Left.** Files that others have only added are missing, as they are from a listing.
