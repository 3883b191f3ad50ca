# `--out` of an admin's command replaced a link or a device

**Found by** the tester of the operator's tools, by reading. Run as root, `admin audit --out /dev/stdout` would have put a plain file in the place of that link.

**Cause.** The file is written under another name and renamed, so that it is private and whole.

**Fix.** A name that exists and is not a plain file is refused. Following the link was rejected: these files hold keys, and someone else may have made it.

**Test.** `TestAnAdminsFileReplacesNoLink`.
