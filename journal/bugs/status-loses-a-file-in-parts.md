# `status` lost track of a file that crosses in parts

**Symptom.** After `rsync` had put a file larger than the quota over an older one, `status` blamed the network and sent the user to `doctor`. It showed 0% sent, with 48% in the depot. A file that had grown since its parts began got the same advice. Both crossed all the same.

**Cause.** The refusal and the parts name the version that was first offered, and `status` looked for that among the unsynced ones. A later version had taken its place.

**Fix.** It also looks for a version with the same bytes. For the name, a larger version of the same file counts too.

**Left.** The share that is sent leaves out the parts of a file's shorter version.

**Tests.** `TestAFileInPartsIsNamedAfterAMoveOverAnother`, `TestAFileInPartsIsNamedAfterItHasGrown`.
