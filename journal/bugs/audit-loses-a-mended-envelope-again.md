# An audit loses a mended envelope again

**Found by** CI, where `TestMendedEnvelopeIsNotMissedByARebuild` hung. Under the race detector, with 30 processes at once, it hung one run in 15.

**Symptom.** `verify` never returns on a lone device, and the Reconcile job takes a whole core from then on. The index saves that state.

**Cause.** An audit notes which envelopes it needs, and then reads the segments without the lock. Meanwhile the reconciler cut the damaged version off its chain, and wrote it again.
The audit then marked it as missing once more. The remedy for a missing envelope is to cut the chain before it, which also asks for another turn of the reconciler.
That cut removed nothing, so the version stayed missing.

The test of that interleaving found a second fault, which needs no race. A version under a checkpoint is not cut off: it passes into history behind its echo.
The next audit found its envelope lost again, and `verify` called it a lost version in history, though the echo has all that it said.

**Fix.** Only a version within the frontier can become missing, whether an audit, a send or `inspect` finds the damage. One that an older index has as missing is given up with no cut.
A past version that only an echo has replaced is still asked for, and is no damage.

We first used the root record's set of mended versions for the last of these. That set drops whatever is durable in the frontier, which is just the case in question.

**What let it in.** The tests ran `Verify` on a goroutine beside the fake world, so the scheduler chose the interleaving, and the loop that waited had no end.
Now the call and the world take turns on one goroutine (`node.during`). A call that waits for nothing fails at once, with the state of each device.

**Tests.** `TestVersionThatIsWrittenAgainDuringAnAuditIsNotLostTwice` and `TestMissingEnvelopeBeyondTheFrontierIsGivenUp`.
