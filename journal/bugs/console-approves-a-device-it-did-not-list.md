# The console's approval evicted a device that its page had not listed

**Symptom.** Found by a model testing the console of 0.3.0. A device joined after a request's page was drawn. Approve and offboard evicted it too.

**Cause.** The page's mark left out the leaver's devices.

**Fix.** It includes the mark that the Offboard page uses.

**Test.** `TestAnApprovalInTheConsoleEvictsOnlyWhatItsPageListed`, in Chromium.
