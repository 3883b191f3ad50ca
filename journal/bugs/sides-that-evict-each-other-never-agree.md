# Two devices that evict each other while apart never agree

**Open. Found by** the tester of the known issues.

**Symptom.** Two devices with no hub are cut off from each other, and the owner evicts each on the other. After the heal each is still the only member of its own log.

**Cause.** Neither dials a device that it has evicted, and neither would believe it.

**Tried.** Going on dialling, which was the tester's suggestion. With the two connected by hand, each sends the other its eviction, and each declines it: `Log.Hear` takes nothing from a device that
the log has already removed. They go on exchanging hellos, and stay apart.

**Why that rule cannot go.** Take two histories. In one, the owner evicts A on B before B has heard. In the other, a thief who has B and the phrase is evicted, and later signs A's eviction on the
log as it was before. A receives the same bytes from the same key in both, and a record's time is only its author's claim. If A took them, such a thief could put the owner's devices out at any
later time, even after a change of phrase. The [threat model](../../docs/threat-model.md) promises that this works only by way of a device that has not heard.

**What it costs.** No file is lost, and nothing passes between the two. One log would leave no member at all, so the way out is the same: join one device to the other's circle again, or start a new one.
