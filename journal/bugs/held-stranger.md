# A held newcomer that no member knew was never told

**Symptom.** In 4 of 10,000 simulated schedules, a device went on calling itself a member, with no peers, for good.

**Cause.** It joined through a sponsor that was being evicted elsewhere, and the eviction spread first. Members rightly
declined its join, so to them it was a stranger, and strangers are told nothing.

**What let it in.** The rule for what to tell a peer read our own log only. The tests always gave that log the void join.

**Fix and test.** `Log.Rebut` works out the proof from both logs and stores nothing. Sessions and hubs send it.
Members still do not list such a device, since they never take its join. `TestHeldStrangerLearnsWhy` holds it.
