# A cache brought back a purged file that no device had

Found by a model testing caches. A cache deleted a file that it had never fetched, and the holders purged it. When a program later used the name, an unreadable conflict copy showed on every device, and `sync` told of a lost change.

**Cause.** A version that was deleted unread came back if this device's history listed it. A cache's lists versions whose bytes it never had.

**Fix.** It stays deleted if every member has reported the deletion, and neither they nor the depot have its bytes.

**Left.** A cache that has not yet heard of the purge still makes the copy, as it does while a member has been off since before the deletion. A repository that comes back whole can lack files that were purged singly.

**Test.** `TestACacheBringsBackADeletedFileOnlyIfADeviceHasItsBytes`.
