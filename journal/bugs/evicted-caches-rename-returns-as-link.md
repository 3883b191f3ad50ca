# An evicted cache's rename comes back as a link

**Not fixed: two promises require it.**

**Found by** the tester of known limits.

**Symptom.** A cache renamed a file whose content it lacked, while cut off. It was evicted, and joined again. The file then had both names.

**Cause.** It is meant so. A device that joins again brings back each name that only it has given a file, and what it brings back replaces nothing, since a thief may have written it.

**Why no fix is possible.** To end with one name, either the new name is dropped, which breaks the first promise and loses a saved change, or the old one is taken away, which breaks the second:
a thief's renames would take effect throughout the folder once the owner joined the laptop again. A device that has the content likewise ends with both names, as two files.
`TestEvictedCacheKeepsItsRenameOfAnAbsentFile` holds the product to this, and [the manual](../../docs/mount.md) says it. Deleting either name loses nothing.
