# A busy hub looked dead

**Symptom.** After a region was lost, the other hubs stayed full, and 12 points of saves were not there. With UDP blocked it was 1.2.

**Cause.** On QUIC a hub acknowledges packets itself. One that ran 0.3 s late lost its active devices to the next, which their handshakes made late too. [The journal](../a-lost-region.md) has the figures.

**Fix.** A device first asks the late keeper's kernel for a connection, and stays if it gets one.

**Test.** `TestAKeeperThatRunsLateKeepsItsDevices`, in `shell/device`.
