# A far depot for an hour after a cut

**Symptom.** When a cut region came back, most of its awake devices moved to a depot 150 to 220 ms away, and stayed. The lab's record showed it: they left with "the keeper lacks what the others hold".

**Cause.** A device leaves a keeper whose listing has been partial for a second, which was meant for one with a full disk. That keeper then came last for an hour. A keeper that is catching up after a cut looks the same.

**Fix.** It comes last for 30 s, and twice as long each time again. The device goes back when that is over.

**Test.** `TestADeviceReturnsToAKeeperThatHasCaughtUp`, in `shell/device`.
