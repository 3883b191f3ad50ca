# A save was called synced on a copy held by an evicted device

**Symptom.** In one simulated schedule of 87,000, a save was acknowledged with one member as its only holder.

**Cause.** The save made a directory and a file. One peer acknowledged the file alone. The file was then overwritten,
its history expired, and that peer was evicted. An eviction clears a holder from every stored version, but this one was
no longer stored: only the waiting receipt still had it. When the directory got its second copy, the old count stood.

**What let it in.** Receipts point at catalog entries and can outlive their place in the catalog.

**Fix and test.** A version that is forgotten gives up its holders, so the receipt asks its successor. The simulator's
check of each acknowledgement's holders holds it. A forgotten version with no direct successor on this device still
keeps its count; no schedule has shown that to matter.
