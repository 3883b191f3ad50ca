# `leave` dropped a deposit that only the leaver could open

**Found by** a model testing 0.3.0, on the depot.

**Symptom.** A desktop left while it was fetching a lost laptop's edit. The depot dropped that with the last slip.

**Cause.** `leave` looked only at removed devices' parcels, and at what the device already held.

**Fix.** It first fetches the current contents that no third member has or can collect, even on a metered link, and then hands them over as usual.

**Cost.** It takes as long as that download.

**Test.** `TestLeaveFirstCollectsWhatNoOtherCan`.
