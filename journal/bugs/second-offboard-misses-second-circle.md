# A repeated offboarding exits 0 while a second circle is off

**Open, and cannot be told.** It is what the fix of [offboard-misses-second-circle](offboard-misses-second-circle.md) left.

**Symptom.** One enrolment file has founded two circles. One is off while the only hub loses its disk. The first `offboard` exits 3 and says that a circle may be missing. A second exits 0, and that circle's devices are still members.

**Why no rule can tell.** Take the same history without the second circle. Founding tells only the hubs, and they have lost it. So the hub, the admin's home and every device that runs hold the same in both, and the command must answer the same.
Exit 3 in both means that nobody who was enrolled before a loss can ever be offboarded with exit 0, even after the missing circle has come back and been evicted. Restoring the only hub from a backup is such a loss.
That was tried, and a milder case of it was [itself reported as a bug](moved-hub-never-finishes-offboarding.md).

**Nor can it be made true.** An eviction names a device and the heads of its log, and the admin has neither. A notice on which devices put themselves out would be ignored by 0.2.0, so members would disagree on who they are.

**What holds.** The first run has said so. The hubs refuse that circle when it returns, list it, and the next run evicts it.

**Since closed,** by [asking for proof](../hubs-ask-for-proof.md), which says what is left.
