# An unused release outlasted an offboarding

**Symptom.** Seen by a model testing the hubs and the admin's tools of 0.3.0. Ann's laptop was released, she was then offboarded, and the laptop opened.

**Cause.** An offboarding evicts only what is not evicted yet, and a hub gave a released piece whatever had happened since.

**Fix.** The later act counts. A hub withholds the piece if it heard of an offboarding after it got the release, or if the offboarding's date is no earlier. The root dates a release after every offboarding that it knows, so a leaver's laptop can still be released.

**Test.** `TestAnOffboardingEndsAnUnusedRelease`.

**Left.** The piece stays on the hub until the release would have expired, so `admin devices` says `share-held` for up to a day.
