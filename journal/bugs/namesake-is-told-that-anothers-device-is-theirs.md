# A namesake was told that another's device was theirs

**Found by** a model testing the connectors of 0.3.0.

**Symptom.** `İlker@` had signed on. `ilker@`, another account, was told that it had a circle with that laptop, and to have it evicted if it was lost.

**Cause.** Names are compared in lower case, and the refusal went by the name alone. A newcomer with a colleague's old address got the same.

**Fix.** If another account founded the circle, the refusal says so, names none of its devices, and gives the way out. The two names stay one. In Turkish they are one word, hubs of 0.3.0 index by that form, and parting them would lift a suspension that was signed under the other spelling.

**Test.** `TestANamesakeIsNotToldToHaveAnothersDevicesEvicted`.
