# The second of two hubs never got its shares back

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. An emptied hub was called ready, and no sleeping device could unlock through it.

**Cause.** Mending knew only pieces, and two hubs hold whole shares.

**Fix.** The other hub sends the share, over the connection that it has dialled to the listed address. It gives none on request, or a stolen configuration would fetch them all. The cost is one call for each home at each hourly sweep.

**Test.** `TestHubsCanBeEmptiedAsSoonAsEachIsHealthy`.
