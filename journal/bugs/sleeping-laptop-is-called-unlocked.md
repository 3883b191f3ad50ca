# `admin locks` said `yes` for a laptop that had just locked

**Found by** a model that ran the package under a real systemd.

**Symptom.** NetworkManager takes the address away before the device can say that it has locked. For some seconds `admin locks --since` then said that it had been unlocked after its sleep began.

**Cause.** A hub lists a device as online until it has missed it. The admin took that for a contact at this very moment.

**Fix.** The listing still rules out `no`, but shows only that the device was running half a minute ago. About a later time the answer is `unknown`, and says to ask again.

**Since.** The package has NetworkManager [wait for the word](network-goes-before-the-last-deposit.md), so this is left for a laptop with no network or no package.

**Tests.** `TestALaptopThatSleepsWithNoWordIsNotCalledUnlocked`, `TestAHubsListShowsOnlyThatADeviceWasLatelyUnlocked`.
