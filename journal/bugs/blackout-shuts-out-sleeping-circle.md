# A blackout shut out a circle that slept past its enrolment

**Symptom.** Found by the tester of known limits. The hubs lost their disks, the enrolment expired, and the circle's devices were refused when they woke.

**Cause.** A hub that had the enrolment's notice before the expiry took itself to have watched all along.

**Fix.** The hub now knows how far back its disk goes: see [offboard-misses-sleeping-circle](offboard-misses-sleeping-circle.md). It goes by the first record's date if its disk is younger than the enrolment.

**Test.** `TestACircleThatTheHubsHadLostOutlastsItsEnrolment`, which empties or restores the hub.

**Cost.** Such a hub also lets in a circle that was founded in time, or says so, and first connects late. A signed receipt of the first contact would tell the two apart.
