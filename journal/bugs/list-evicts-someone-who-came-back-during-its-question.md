# A list evicted someone who came back during its question

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. Ann was offboarded already, and was enrolled again while `offboard --from` waited for a yes. Her new laptop was evicted, and her row read `already`.

**Cause.** The second look covered only planned rows, compared only warnings, and used the register as of the first. Rows that were done already still had every circle evicted. `evict --from` had the same gap for a device that joined again with its key.

**Fix.** What is signed is within what was shown. The second look hears the hubs, covers every row, and stops at a new enrolment or device. At signing, someone who is offboarded already loses devices only in the circles that were shown, and a device is not evicted if it has joined again since the plan.

**Test.** `TestWhoeverComesBackAfterAListWasShownIsSpared`, `TestAnOffboardingStopsAtADeviceThatWasNotShown`, `TestADeviceThatRejoinsAfterAListWasShownIsSpared`.
