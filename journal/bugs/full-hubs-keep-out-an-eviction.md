# Full hubs kept an eviction from the devices that they refused

**Symptom.** Found by the tester of hubs. With every hub at `--max-devices`, a member went on giving files to a laptop 75 s after its eviction was accepted.

**Cause.** The refusal came before the log.

**Fix.** A full hub exchanges logs with a device that lacks an eviction, or with a member that has records which the hub lacks, and then refuses it. It cannot tell the log to everyone: a device takes any log as
an answer, and after the refusal starts again at its first hub, so it would never try the second. Devices of 0.2.0 need no change.

**Test.** `TestAFullHubPassesEvictionsBothWays`.

**Left.** Such a device has no seat, so confirms nothing, and the eviction stays `accepted`. A full hub still takes no circle that is new to it.
