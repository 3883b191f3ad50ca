# The tests' OpenID provider hung at its start

**Found by** CI, where `TestABadTokenChangesNothing` waited an hour in `provider.Start`. No other of the 7,954 tests failed.

**Symptom.** The provider's process lived, and never printed its address. `Start` had no deadline.

**Cause.** `provider.js` made a key with `generateKeyPairSync` and exported it as a JWK. The export holds the key's mutex while it allocates. If Node 20 collects the generator's job just then, that job's destructor takes the same mutex.
CI kept no stack of that process, so this is inferred for that run. A loop of those two calls hung in 5 of 5 runs, each within 100 keys, and gdb showed `~KeyGenJob` in `uv_mutex_lock` under a collection.

**Fix.** The generator gives PEM, and the key is read from that, so it shares no mutex with the job. The same loop then made 15,000 keys, with 20 exports each, and never hung. `Start` also ends a provider that has not answered in time, and fails with its log.

**Test.** None forces it: the fault is in Node, and needs a collection at one instant.
