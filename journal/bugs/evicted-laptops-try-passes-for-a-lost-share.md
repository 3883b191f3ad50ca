# An evicted laptop's try passed for a lost share

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. With four hubs, `restore-shares` said that the hubs had lost their records.

**Cause.** The hub that is no keeper kept the ticket of the plea, and then handed over the log that showed the eviction.

**Fix.** A hub does not offer the root key a bare ticket of a circle that it neither keeps nor knows.

**Test.** `TestAnEvictedHomesPleaIsNoLostShare`.
