# A device was slow to come round to the one hub that was up

**Symptom.** With one hub silent and one stopped, a device had not connected three seconds after the third became ready.

**Cause.** After its first round a device made one attempt a second, whatever the number of hubs, so a round of three took
up to 4.5 s and a round of five up to 7.5 s. That is more than the six seconds allowed for agreeing after a partition.

**What let it in.** The pace was chosen for the cost to an offline laptop, with every hub assumed to come back together.

**Fix and test.** The pace is set for a round, 1.5 s for up to five hubs, and relaxes tenfold after a long time without
one (b1e30a7). `TestALoneHubServesFromItsDisk` holds it.
