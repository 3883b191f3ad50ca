# A dry run was partial beside far hubs

**Symptom.** Seen once by a model testing the hubs. With four hubs, all up, `evict --dry-run` said "2 of 4" and exited 3.

**Cause.** The search for a device stops 150 ms after two hubs have named a member, so that a slow hub delays no eviction. A dry run shared that hurry, and reported the rest as absent.

**Fix.** A dry run waits for all hubs, as a listing does.

**Test.** `TestADryRunWaitsForFarHubs`.
