# The depot's session went round without end

**Found by** the simulator, and traced by a model testing 0.3.0 (seeds 4200061326 and 4200091664).

**Symptom.** `Next` never returned.

**Cause.** A checkpoint forgot a deletion that was due and not yet committed. `disown` stirred the session only for durable versions.

**Fix.** It stirs for all, and `picks` drops what the tree lacks. `Check` requires that an unstirred session has nothing due that is forgotten.

**Test.** `TestTheDepotSessionRestsAfterADueVersionIsForgotten`, which forgets the version by hand.
