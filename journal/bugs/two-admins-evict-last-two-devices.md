# Two admins evicted a circle's last two devices unwarned

**Symptom.** Found by the tester of known limits. Each read that one member would be left, and they confirmed 3 s apart.

**Cause.** The commands did not look again after the question.

**Fix.** `evict` and `offboard`, alone or from a list, look again, and sign nothing for a row that has a new warning. Who is online does not count, or a flickering link could put off an eviction for ever.

**Test.** `TestAnEvictionStopsAtAWarningThatCameAfterTheQuestion`.

**Left.** Two confirmations within one round trip. That needs the keepers to agree, which hubs never do.
