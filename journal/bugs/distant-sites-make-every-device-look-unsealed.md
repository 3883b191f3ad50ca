# Distant hubs were left out of a list in silence

**Found by** a model testing 0.4.0.

**Symptom.** With two sites 280 ms away, `admin devices --unsealed` listed every sealed device, named no hub, and exited 0.

**Cause.** A round ended 2 s after its first answers, and the fleet's seals take eight round trips. The hubs that it dropped were not in the command's answer as absent. Standbys and left work were read in the same way.

**Fix.** Each answer of a hub that is still at work puts the end off. A hub that is dropped all the same makes the list partial.

**Cost.** A command waits for a distant hub's whole exchange. An eviction's look-up does not.

**Test.** `TestTheFleetsSealsAreReadFromDistantHubs`.
