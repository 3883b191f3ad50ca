# A restore in a new circle gives a file a later name

**Open.** Found by a model testing the operator's tools before 0.3.1. Release 0.3.0 does it too.

**Symptom.** A file had its mode changed, was renamed, and was deleted. After `init --new-circle`, `restore --at` to before all that succeeded with the second name. The bytes are right.

**Cause.** Not traced. By reading, `Carriers` names a past version by where it last stood. No fix was tried.

**Test.** [A known script](../../test/known/testdata/restore-in-new-circle-gives-later-name.py), which is expected to fail.
