# `sync --wait all` could wait for ever on a device that had just restarted

**Symptom.** In the outside check (seed 601), a device was killed and restarted under load. With every member online
and idle, its `sync --wait all` made no progress for two minutes.

**Cause.** This was found by reading, and then reproduced in a test; the run itself kept no state to confirm it. A new
flow surveys the store in steps, a little after it begins. For a version that is not yet durable, the survey forgets
that the peer holds it, unless the peer has said so in this flow. It missed one way of saying so: announcing a version
before it had arrived. If that peer had got the version after its own survey, it never mentioned it again.

**What let it in.** It needs three devices and a bulk lane that lags the urgent one. Only the count of copies was wrong,
and too low, so waiting for two copies still ended.

**Fix.** Such an announcement now counts as said in this flow.

**Test.** `TestCopyThatIsAnnouncedAsDevicesMeetIsCounted`.
