# Hubs that restarted in turn forgot a helpdesk's count

**Found by** a model testing 0.4.0.

**Symptom.** After a rolling restart, or two restarts beside a hub that had been cut off, a helpdesk's key had five more evictions in the same hour.

**Cause.** Each hub knew only what it had counted itself, in memory.

**Fix.** A hub takes the last hour's count from each hub that it connects to.

**Test.** `TestAHelpdesksCountOutlastsRestartsInTurn`.
