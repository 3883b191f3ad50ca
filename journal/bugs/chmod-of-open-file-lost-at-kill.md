# A kill lost the `chmod` of an open file

**Symptom.** Found by the tester of the mount. An open file was updated, and later given a mode and an attribute. After a kill the update
was there, and they were not.

**Cause.** A file with unsaved bytes got no version for its attributes, since one was coming anyway. Its draft was written only for new
bytes, and had no extended attributes.

**Fix.** A mode or an attribute becomes a version at once, of the bytes last saved, as the manual always said. For a file that the folder
does not have yet they go in the draft, which any change now extends.

**Test.** `TestAttributesOfOpenFilesSurviveAKill`.
