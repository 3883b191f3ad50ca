# A full hub dropped slow clients

**Found by** a model testing the fix of [silent connections](silent-connections-keep-an-admin-out.md), which caused it. No release had it.

**Symptom.** A full hub closed any client whose first TLS record was not whole within 50 ms, even the one that had taken its last place with nobody behind it. One lost packet takes longer, and so does that record on a slow link.

An admin at 64 kbit/s with packets of 576 bytes, beside 400 silent connections, got "no hub answers" in 3 of 3 commands. With the fix all three took under a second.

**Cause.** The hub made room before it knew that anyone wanted it, and took a part of a record for silence.

**Fix.** It accepts first, and makes room only for that connection. A client that has sent a byte never gives way, and one that has not gets 500 ms.

**Cost.** One more descriptor. An admin behind silent connections waits 500 ms for each hubful of them, where it was 50 ms, and 8 s in 0.3.0.

**Left.** At a full hub with others waiting, a client whose first byte takes over 500 ms has to dial again.

**Test.** `TestASlowClientIsNotTakenForASilentOne`.
