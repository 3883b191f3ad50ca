# Offboarding missed a second circle of one enrolment

**Symptom.** Found by the tester of the fixes to hubs. One enrolment file founded two circles. One was off while the hub was emptied. `offboard` exited 0, and its devices stayed members.

**Cause.** An enrolment counted as accounted for once any circle of it was in view.

**Fix.** The run that ends an enrolment from before the hubs' loss says that a circle may be missing, and exits 3. So does `enrolments end`. The hubs refuse that circle when it returns, and another run evicts it.

Saying so on every run was tried first. No offboarding of those people could then ever succeed, even once the missing circle was evicted, and two tests said so.

**Test.** `TestOneCircleDoesNotAccountForItsEnrolment`.

**Cost.** After all keepers are emptied or copied, everyone who was enrolled before takes two runs to reach exit 0.

**Left.** The second run [cannot know more](second-offboard-misses-second-circle.md) than the first. Nothing that outlasts the hubs says how many circles an enrolment has founded.
