# A thief could replace saves that had not been made yet

**Symptom.** An altered client signed a deletion that named the highest number on an absent device's line. All that the device then saved there went to history when it returned, even after the thief's eviction.

**Cause.** Naming a place replaces all before it, and a device kept its line for as long as it ran.

**What let it in.** The security review saw it, and looked for a cure only in the header, where an id cannot be checked once its version is forgotten.

**Fix and test.** The cure is with the author. Whenever a flow ends, it leaves the lines that it has, and a line begun out of a thief's hearing has an id that they cannot guess. That costs one kept header for each file that is saved again after a reconnection, as a restart always did. Never continuing a line that a peer knows would close the gap fully, but would keep a header for every save. So two cases remain: saves in the seconds before a dead link is noticed, and a break between two other devices. `TestThiefCannotReplaceAnAbsentDevicesLaterEdits` holds it.

**The two cases that remained** do not repeat on 0.3.0. A replacement there names the start of its victim's id, which nobody knows ahead, and a place on a line replaces only versions carried over from an old format. `TestThiefCannotReplaceAConnectedDevicesLaterEdits` tries a dead link that nobody has noticed.
