# A restore removed a file that it could not put back

**Found** by a model testing 0.3.0, in real work between two devices.

**Symptom.** A moved file ended under neither name.

**Cause.** The walk reached the new name before it found that the old one could not be filled.

**Fix.** The walk is rehearsed until it finds nothing more that cannot come back. Such a file is neither removed nor replaced. Planning takes at least twice as long.

**Test.** `TestRestoreTakesNoFileAwayThatItCannotPutBack`.
