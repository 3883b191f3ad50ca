# A repeated `evict --since` evicted the rescued machine

**Found by** a model testing 0.4.0.

**Symptom.** A cautious time spared the standby, and the answer advised a rescue. The ticket system sent its request again, and the new machine was evicted.

**Cause.** It descends from the lost laptop, by way of that standby.

**Fix.** A machine whose rescue the helpdesk has approved is no suspect, nor is what it admits. Sparing every join that follows the laptop's eviction would also spare a thief who had kept his standby's keys, and needs no approval. Such a machine does not count as having the files, so the standby stays spared.

**Test.** `TestARepeatedEvictionSparesARescuedMachine`.
