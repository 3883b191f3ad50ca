# A device that had left kept its signing key, though a hub had the leave

**Found by** `TestHubAloneLetsALeaverDestroyItsKey`, which failed now and then on a busy machine, also on 52a241d.

**Symptom.** With no other member online, the key stayed on the disk for good.

**Cause.** The device believed a hub only while it was connected as a member. A hub hangs up once it has the leave, and from then on says that it has stored the log, but never welcomes the device.
So there was one moment in which to look.

**Fix.** A hub's word that it has stored the log counts, connected or not.

**Test.** `TestLeaverDestroysItsKeyThoughTheHubNoLongerWelcomesIt`. A first try, which left while the hub was out of reach, passed without the fix: that hub still welcomed the device once.
