# `--timeout` never fired while any program kept saving

**Found by** the tester of connections.

**Symptom.** With the only other member off and a log growing by a line a second, `put --timeout 3s` still waited after a minute.

**Cause.** Progress was one counter for the device, which every local write, commit and frame moved.

**Fix.** Each wait that lasts has a `Gauge`. It notes the versions that existed when it was made, here and on each member as that is first met, and moves only when one of
those is sent, received, stored or confirmed. That set is finite, so the wait ends.

The first design measured what the receipt still lacked. That would have tripped during one large file, during a catch-up, and for a save
that is merely queued behind others, each of which needed a case of its own. Leaving out only what is provably later needed none.

**What is left.** A chunk that travels by itself names no version, so it counts for every wait. An unbroken stream of later large saves to a
member can therefore still keep alive a wait that is stuck for another reason.

**Cost.** A wait can last an eighth longer than its timeout. Each frame looks at the open gauges, of which there are usually none.

**Tests.** `TestOtherSavesDoNotKeepAWaitAlive` and `TestAGaugeFollowsOnlyWhatWasAheadOfIt`.
