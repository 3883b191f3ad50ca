# The hubs did not hear of a departure from a circle with a long log

**Symptom.** Under the hub policy, a device founded a new circle, and stayed a member of its old one at the hubs and on the other members.

**Cause.** `Entrust` carried the whole log, in a hello of at most 64 KiB. Each standby adds a join and an eviction, so a log passes that sooner than it did. The keepers hung up, and that call's failure is not reported.

**Fix.** It carries the newest records that fit. The hubs have the older ones from the members' sessions.

**Test.** `TestALogThatOutgrowsAHelloStopsNoEntranceOrDeparture` in `internal/shell/device`.
