# A far depot for an hour after a cut

**Symptom.** When a cut region came back, most of its awake devices moved to a depot 150 to 220 ms away, and stayed. The lab's record showed it: they left with "the keeper lacks what the others hold".

**Cause.** A device leaves a keeper whose listing has been partial for a second, which was meant for one with a full disk. That keeper then came last for an hour. A keeper that is catching up after a cut looks the same.
Worse, a device that had left its keeper for any other reason, such as 2.5 s of silence in a storm, never went back while its hub stayed the same. After one overloaded start, some 300 of about 1,000 awake devices deposited in another region.

**Fix.** It comes last for 30 s, and twice as long each time again. Any call at another keeper than the device's own hub ends after such a time, once it is at rest.

**Tests.** `TestADeviceReturnsToAKeeperThatHasCaughtUp` and `TestADeviceReturnsToAKeeperThatHasRoomAgain`, in `shell/device`.
