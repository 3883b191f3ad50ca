# A device served a version older than one that it had just repaired

**Found by** the tester of the fixes for old stores. 0.2.0 has it too.

**Symptom.** A read the second of B's saves, was killed, and one bit of that version flipped. B saved a third time, and went off while A was fetching that. A served the first with exit 0: 9 of 16 runs.

**Cause.** The second was replaced while it was damaged, so the first stayed as the last whole version. Only the damage kept that from being served. Once the second had been repaired, as history,
it no longer counted as damaged, and history that is fetched late never becomes a stand-in.

**Wrong guess.** That the second's mark was not yet durable. `history` showed it as local in a failing run.

**Fix.** A version that is replaced while it is damaged becomes the stand-in when it is whole again. The case then passed 5 of 5 runs, beside 0 of 5 without.

**Left.** That is not remembered over a restart between the replacement and the repair.

**Cost.** A look at one set for each version that is replaced.

**Test.** `TestVersionThatIsRepairedAfterItWasReplacedStandsIn`.
