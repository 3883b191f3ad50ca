# Idle relays kept out an eviction

**Symptom.** Found by a model testing the limits of 0.3.0. Forty relayed devices took all 256 descriptors of a hub, and `admin evict` said "no hub answers".

**Cause.** Three checks each counted a different part of the connections, and none counted relayed streams.

**Fix.** One count covers devices, watchers, pipes and streams, and leaves a tenth of the descriptors, or 64 if that is more. Relays and watchers stop at 95% of the rest, so that devices can still attach. The same hub now has 208 files open. The cost is that some pairs get no relay there.

**Test.** `TestRelaysLeaveFilesForAdminsAndDevices`.

**Left.** Connections that have yet to shake hands are counted only once they have waited 2 s.
