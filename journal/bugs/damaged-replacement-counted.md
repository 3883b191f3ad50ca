# A damaged version counted as a copy of the one that it replaced

**Symptom.** Found by reading, and confirmed by a test. A save was called synced while only its author had it. The other device had just a later version, and knew that to be damaged.

**Cause.** A device answers the offer of a replaced version with "I hold it", without fetching it. It asked only whether the folder had a replacement.

**What let it in.** It takes a third device that makes the replacement and is then gone, and a backlog too long to be pushed unasked.

**Fix and tests.** A device that shows anything that it cannot vouch for fetches the offered version, and acknowledges that. `TestDamagedReplacementIsNoCopyOfWhatItReplaced`.

**Left.** A device that has the replaced version's header still acknowledges it.
