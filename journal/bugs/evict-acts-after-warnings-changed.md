# The console's buttons acted after their warnings had changed

**Symptom.** Found by the tester of the web pages. Evict and Offboard went ahead from old pages, though fresh ones warned of an only copy or an allowance.

**Cause.** A page's mark covered the devices, and not the warnings.

**Fix.** It covers the same warnings as [the commands](two-admins-evict-last-two-devices.md).

**Test.** `TestConsoleActsOnNoWarningThatItHasNotShown`, in a browser.
