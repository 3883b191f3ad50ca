# A device that is turned away redials without pause

**Symptom.** With two members that hang up on it, an evicted device made 347 sessions with one of
them in two simulated minutes, and a member in the same position made 952.

**Cause.** A device's first session after a time alone makes it dial every other member, so that it
hears of an eviction before it syncs with a thief. That also reset their back-offs. Each short session
was a first one, so two peers kept setting each other off.

**What let it in.** The test of a removed device had a circle of two. It was found by reading the code,
and then reproduced.

**A second fault in the same lines.** Only a known member's session started those dials. A device that
the thief had admitted arrives as a stranger, and the dials were reported settled at once.

**Fix.** `askAround` runs for strangers too, at most every 3 s, never on a removed device, and leaves
back-offs alone.

**Tests.** `TestRebuffedDeviceDoesNotSpin` and `TestDialsSettleOnlyAfterEveryMemberWasTried` in
`internal/mesh`.
