# A late ignore rule split a unit

**Found by** a model testing the clients after the seal was added. Release 0.3.0 did not have it.

**Symptom.** One device copied in an Xcode project whose rules cover `xcuserdata`. The bundle was cut back to the files that came before the ignored one, on every device, and the whole one became a conflict copy.

**Cause.** Rules that come late retract a withheld file with a strike, which had no stamp. The states before it were sealed with that file in their sums, and it never leaves. So no peer could match any of them, and each refused the last as a fork.

**Fix.** Every change to what a unit shows leads to a sealed state. A retraction in a unit is a deletion like a user's: it has a stamp, and follows the last state. The states that count the file can pass only in one group with it, so a peer goes straight to one that matches. This deleted a special case.

**Test.** `TestARuleThatComesLateLeavesAUnitWhole`.
