# Offboarding misses a second circle of one enrolment

**Symptom.** Found by the tester of the fixes to hubs. One enrolment file founded two circles. One was off while the hub was emptied. `offboard` exited 0, and its devices stayed members.

**Cause.** An enrolment counts as accounted for once any circle of it is in view.

**Fix.** None: this is open. Nothing that outlasts the hubs says how many circles an enrolment has founded. The only sound warning would make every offboarding of everyone enrolled before a blackout exit 3, and was judged worse. By the code, the hubs refuse that circle when it returns, and a second `offboard` evicts it. A fix needs a record of circles in the register.

**Test.** None.
