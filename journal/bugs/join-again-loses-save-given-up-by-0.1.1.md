# A save that 0.1.1 had given up did not come back

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Found by** the tester of upgrades.

**Symptom.** A laptop on 0.1.1 was lost while it sent a file. The desktop gave the save up, made a checkpoint and was upgraded. The laptop joined again, and the file was dropped.

**Cause.** A checkpoint of format 2 forgets a save that was given up, just as it does one that was deleted.

**Fix.** A forgotten version comes back if the circle still shows one that it replaced. A new file comes back if the device wrote it, did not know it to be synced, and it is too large to have travelled with its header.

**Cost.** The segments of 0.1.1 do not say which of a device's own saves were synced. So such a home also brings back its files of over 1 MiB that others deleted while it was away, if a checkpoint has forgotten them.

**Still open.** A new file that was synced on two devices of 0.1.1, both evicted, and then given up and forgotten, cannot be told from one that was deleted if the device that returns had only received it. One try on the real programs, with three devices and a purge, did not show it.

**Test.** `TestSaveThatACheckpointForgotWithoutItsContentComesBack`.
