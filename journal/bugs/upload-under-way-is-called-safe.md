# An upload under way was called safe

**Symptom.** `status` said "Safe to close the lid" throughout an upload by the page, the API or `put`.

**Cause.** Only the mount told the verdict of bytes that are not yet a version.

**Fix.** The API counts each request that brings files, until they are saved, as it counts a file that is open on the mount.

**Test.** `TestAnUploadUnderWayIsNotSafe`.
