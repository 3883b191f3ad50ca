# A started backup made admins think that a laptop with an allowance was sealed

**Found by** the tester of the operator's tools.

**Symptom.** A laptop took an offline allowance and left. A backup from before that was started and stopped. The laptop was evicted, admins were told that its disk was sealed, and it opened with no hub.

**Cause.** The hubs tell a device that its generation of keys has reached a disk, and it then takes a new one, which it reports as sealed. The copy did so for the laptop's allowance.

**Fix.** A home that knows itself to be a copy renews only for what has reached its own disk. The hubs then go on saying that the device is not sealed.

**Not taken.** A copy could have reported no seal at all. A home that was moved to a new disk would then never count as sealed.

**Left.** A copy that has a reason of its own to renew still hides the allowance, and so does an image of a whole disk, which does not know that it is a copy.

**Cost.** A restored home whose original had an allowance counts as not sealed until it has taken and ended one itself.

**Test.** `TestAStartedCopyHidesNoAllowance`.
