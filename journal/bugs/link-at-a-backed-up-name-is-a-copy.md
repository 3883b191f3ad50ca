# A link at a backed-up name is a copy

Found by a model testing hard links. `mv f f.bak; ln f.bak f` succeeded, but a write to one name did not show under the other.

**Cause.** A file that takes a name just set aside takes the old file's id, and the backup is written again under a new one. The new name joined the inode of the version that the backup had just ceased to be.

**Fix.** `Plan.Link` has the backup's new version join that inode too.

**Test.** `TestALinkAtANameThatWasJustBackedUpIsALink`.
