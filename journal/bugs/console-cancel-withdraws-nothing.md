# Past a helpdesk's limit, Cancel withdrew nothing

**Symptom.** Found by a model testing the console of 0.3.0. The page said that the device was not evicted, and offered Cancel. The request waited all the same, and a later approval evicted the device.

**Cause.** A filed request was shown as the form's failure.

**Fix.** An eviction or offboarding that becomes a request leads to that request's page, which says that it waits and how to stop it.

**Test.** `TestAnEvictionPastTheLimitCanBeTakenBackInTheConsole`, in Chromium.
