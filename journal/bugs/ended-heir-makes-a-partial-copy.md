# An heir that ends makes a partial copy of a unit

**Found by** a model that traced [another bug](unit-side-lacks-a-file.md), with four devices at work in one unit, on a build that logged its copies.

**Symptom.** A spare conflict copy had only the unit's last two files. Nothing was lost.

**Cause.** `copyMissed` looks up each file of a hidden unit in its heir, and pauses. Another device's end of the heir arrived meanwhile, so the remaining files passed for ones that the heir never had.

**Fix.** If the heir has changed, the chore is done again later.

**Test.** `TestAnHeirThatEndsMeanwhileHasMissedNothing`.
