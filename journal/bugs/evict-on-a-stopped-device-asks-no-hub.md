# `evict` on a stopped device asked no hub

**Found by** a model testing 0.4.0.

**Symptom.** While the desktop was off, the laptop admitted a tablet. `evict laptop` on the stopped desktop left the tablet held, with no warning. If a new laptop had taken the name, the retired one was evicted, and the stolen one read the next save.

**Cause.** The home was opened with no network, so the eviction was made on its old log. A running device waited for its hub only if that was connected already.

**Fix.** The command fetches the hubs' log first, by a client that meets no member: starting the device would have sent the thief its files while the user read the question. A running device waits for a hub that may yet answer. If nobody has confirmed the log, the plan says what may follow.

**Cost.** An eviction can take 4 s longer, where the hubs are silent.

**Test.** `TestAStoppedDeviceEvictsOnTheHubsLogOrWarns`.
