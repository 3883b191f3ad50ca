# `admin refill` never ended beside a hung disk

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. It had printed nothing after 90 s.

**Cause.** It waited for each hub with no bound, and that hub kept up its heartbeat.

**Fix.** It probes the hub meanwhile, and does without one that says that its disk does not answer. A deadline would have cut off a large, healthy refill.

**Test.** `TestARefillDoesWithoutAHungDisk`.

**Left.** A hub of 0.3.0 does not say so.
