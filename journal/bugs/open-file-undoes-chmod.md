# An open file's save undid another device's `chmod`

**Symptom.** Found by the tester of the mount. One device made a file private while a program on another had unsaved writes to it. The save
made it readable again everywhere.

**Cause.** Every save sent the node's mode and attributes, and a node with unsaved writes took none from the folder.

**Fix.** Such a node takes them. A save, or a draft's recovery, sends only those that were set here and are in no version, unless the file
is new or gone.

**Test.** `TestSaveKeepsAttributesSetElsewhere`.

**Cost.** One more lookup for each save of an existing file.
