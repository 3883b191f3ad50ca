# A device that refills from one in doubt has no doubt

**Fixed. Found by** a sweep of the simulator: seed 1310006369, at 7bf229c3.

**How it showed.** A new device served a version that a synced save had replaced. Both holders of that save had lost its mark, one by an erasure and one by a power cut. Two devices then joined, and the second never met the member that still had the content.

**Cause.** The first new device doubted the name, since a member had reported the content. It still told its peers that it was up to date. The second filled from it, knew of no holder and of no mark, and so ended its own doubt at once.

**Fix.** `doubts.misleads`. A device is not up to date while it doubts a save that it does not know to be synced, and a member has content that it waits for. An erased device already did the same.

**Test.** `TestDeviceInDoubtIsNoWitness`.

**Wrong guess.** Keeping each such doubt until every member has been asked. That mends the seed too, but a new device then cannot read any file whose author went away in the middle of a save. `TestNewDeviceReadsTheSyncedVersionUnderAHalfSentOne` fails.

**Cost.** A new or emptied device that reaches only such a member says `catching-up` for the whole folder, until that member has the content or another is in reach. A waiver waits as long. No format changes, and a device with no doubt does no more work.
