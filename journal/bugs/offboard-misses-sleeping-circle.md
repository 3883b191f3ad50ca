# Offboarding missed a circle that the hubs had lost

**Symptom.** Found by the tester of hubs. The hub was emptied while Ann's devices were off. `offboard` exited 0 and evicted nothing. Her devices came back, went on syncing with each other, and no command could see them.

**Cause.** A hub took "I do not have it" for "it never was", and then refused to store the log of a circle whose enrolment was ended.

**Fix.** A hub keeps the time at which its disk was last found empty, damaged, copied or rolled back. If that is after an enrolment, it stores a circle of that enrolment though it refuses the members, and admins who find no circle for it exit 3 and say why.
Running the command again then evicts them. Storing every refused circle was ruled out: a leaver could fill the listings and the audit.

Admins ask with `Whole`, a message that hubs of 0.2.0 know and refuse. A new kind of call would have ended the connection.

**Test.** `TestOffboardingReachesACircleThatTheHubsHadLost`.

**Left.** It takes the second run, since only an admin can sign. Someone who never started, and was enrolled before all the keepers were emptied or first started, gets the warning each time. Enrolments of 0.1.0 have no date, and are not covered.
