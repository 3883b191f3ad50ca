# A bundle that 0.3.0 swaps out comes back

**Found** by a model testing the seal. An upgraded device and one of 0.3.0 save a bundle by turns: copy it, rename the old one, rename the copy, and delete the old one. Each directory that 0.3.0 deleted came back. Nothing was lost.

**Cause.** [That of an unmarked unit](unmarked-unit-undoes-changes-from-0.3.0.md): under its new name the bundle is still a unit to the upgraded device, and plain to the other. The first guess, the refill of a moved directory, was wrong.

**Fix.** A device that renames a directory from a unit's name has had it as a unit, so its later changes there are not late.

**Test.** `TestAUnitIsPlainToTheDeviceThatHasTakenItsName`. The script that found it passes beside a real 0.3.0.
