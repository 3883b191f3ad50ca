# A lock handed the home to a waiting service

**Found by** a model testing access to one's data in 0.3.0.

**Symptom.** With a service waiting behind `up`, `lock` could leave the folder mounted, and never return.

**Cause.** The home's lock was free between the device's close and the locked image.

**Fix.** `up` also locks the home's directory for its whole life, and passes that to each image. A service that gets the home after it [starts locked](../locks-that-last.md).

**Test.** `TestOnlyItsUserUndoesAServicesLock`. It does not aim at the moment between two images.
