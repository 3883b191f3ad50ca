# An export of a backup confirmed a lock for the real device

**Found by** the tester of circles.

**Cause.** `Latch.close` signed `locked` for the export's spell. A keeper's account has only the latest opening, so the real device's open spell was forgotten.

**Fix.** An export cannot know that it reads the only copy, so it confirms nothing.

**Test.** `TestAnExportOfACopyConfirmsNoLockAndWritesNothing`.

**Cost.** After an export of the real home, `admin locks` says `unknown` until the device has run and locked.

A copy that is started and stopped had the same fault: see [started-copy-confirms-lock](started-copy-confirms-lock.md).
