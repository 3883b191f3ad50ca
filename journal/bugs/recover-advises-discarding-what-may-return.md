# `recover` advised discarding work that the hub would get back

**Found by** a model testing 0.4.0.

**Symptom.** While the hubs' store showed empty, `recover` said that the work needed something which was nowhere, and advised `--discard`. That dropped a file which the store's return would have brought. `status` said nothing of that work, since it counted only parcels whose labels it had read.

**Cause.** A parcel that the depot lists as damaged got the same verdict as a base that is lost.

**Fix.** The list and the failure both say that the hub misses the bytes, and advise against a discard. `status` counts such parcels, and says that the depot cannot give all. A discard that the user still asks for works, since nothing else frees a parcel that is lost for good.

**Test.** `TestRecoverySaysWhenTheDepotMissesTheWork`.
