# A bundle that 0.3.0 swaps out comes back

**Open.** Found by a model testing the seal. An upgraded device and one of 0.3.0 save a bundle by turns: copy it, rename the old one, rename the copy, and delete the old one. Each directory that 0.3.0 deletes comes back. Nothing is lost.

**Cause.** Not confirmed. The first guess was the refill of a moved directory, but a build with a print showed that it finds no contested move here.
It is probably [that of an unmarked unit](unmarked-unit-undoes-changes-from-0.3.0.md): under its new name the bundle is still a unit to the upgraded device, and plain to the other. If so, the fixes to 0.3.0 brought it in.

**Test.** [Its script](../../test/known/testdata/bundle-swapped-under-0.3.0-comes-back.py) is expected to fail.
