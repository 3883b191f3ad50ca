# With three hubs far away, the wrong laptop was evicted

**Symptom.** Found by the tester of hubs. Ann had two circles, each with a `laptop`. The keepers of the lost one were 250 ms away, and `evict ann laptop` hit the replacement.

**Cause.** The search stopped 150 ms after two hubs had named a member, even if those still to answer could keep a whole circle.

**Fix.** A name waits for all hubs if three or more are behind. If they stay absent, and the user has an enrolment whose circle is not in view, the command asks for the id. Lists go by the same rule.
The first try refused any name with three hubs absent. That stopped every eviction by name in a site that is cut off, and two fault tests said so.

**Test.** `TestANameIsNotTakenFromHubsThatMayLackItsTwin`.

**Left.** Two circles of one enrolment, with one name, while all three keepers of one are down. The command then warns that its view is partial, and goes on.
