# Clients that stopped reading a listing filled the memory

**Found by** the tester of connections.

**Symptom.** 137 clients asked for a directory of 20,000 files and stopped reading. They held 2.4 GB.

**Cause.** A walk keeps a directory's entries for as long as its caller blocks, and nothing counted them.

**Fix.** Walks share room for 131,072 entries. The first four get any amount, so that any directory can be listed and nested walks cannot all wait for each other. Another waits with
nothing held, and gets `busy` if none is given back for 5 s. A deadline on writing would have broken `lockbox ls | less`.

**Cost.** A walk that had to wait lists its directory twice.

**Test.** `TestStalledWalksHoldABoundedNumberOfEntries`.
