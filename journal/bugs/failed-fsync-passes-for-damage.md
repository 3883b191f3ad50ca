# A failed fsync passes for damage (open)

**Found by** the last sweep of the simulator, as the only failure in 30,000 schedules from seed 1400000001, on 7e33fc7c. Seed 1400013826 fails alike on a63074bc.

**Symptom.** A device saves a file, and an fsync fails before that save is durable. Before the device has stopped, a read of the file says "this device's copy is damaged: it is fetched again when a member that has it is online".
No other member has it. The check `honest` allows only "not here". No wrong bytes were served.

**Cause,** read from the trace and not confirmed. The simulated disk drops what it had not written when an fsync fails. A read in the moment before the device stops then finds a chunk that fails its check.

**Not fixed.** No fix was tried, and it has not been shown on real processes. The check is unchanged, since nobody has shown that it is wrong.

**Test.** A script played the seed.

**Closed** by [the root record](../root-record.md). Go tests have replaced the script.
