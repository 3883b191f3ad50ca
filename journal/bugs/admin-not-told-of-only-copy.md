# An admin was not told of a device's only copies

**Found by** the tester of the known issues. The dry run of `admin evict` counted neither an ignored file, nor one saved just before a lock, nor one that a cache had dropped.

**Cause.** A device reported one count, of the replica's unsynced files, and only once it had stood for two looks 3 s apart.

**Fix.** It reports once more as it stops, and at once when its log changes. The count includes held files and drafts. Ignored files have a count and a warning of their own.
Adding them to the first count would have needed no new protocol, but would have put everyone with a `node_modules` in `--unsynced` for good.

0.2.0 hangs up on a `Report` with a field more, so the hub's protocol is now version 3, and version 2 is still spoken. Between hubs the count is a fourth element of a contact,
which 0.2.0 passes over. A condition that has lost it that way gives way to the whole one.

**The third case was the script's mistake.** Once the circle was down to two, the cache fetched the file back, and both devices said `copies: 2`. No count was the right answer.
With the cache off, the laptop reports 1. If the laptop is off too, see [two-lost-devices-seal-every-copy](two-lost-devices-seal-every-copy.md).

**Test.** `TestAnAdminIsToldOfWhatADeviceStoppedWith`, and `TestAHubOfVersion2IsNotSentTheIgnoredCount`.

**Cost.** A stop with a changed count takes a round trip more, and 0.7 s if the hub is silent or of 0.2.0. Hubs learn how many files a device ignores.

**Left.** A device that is killed or cut off cannot report its last seconds. The consequences of each eviction say so.
