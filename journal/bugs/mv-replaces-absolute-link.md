# mv replaced an absolute link to a directory

**Symptom.** Left over from [the fix for relative links](mv-onto-link-to-directory.md). A shell moves the file into the directory.

**Cause.** The device follows links within the folder, and an absolute target is a path on the local machine.

**Fix.** The command asks the local system where the target is. It moves into a directory of this home's mount, and refuses any other directory. A link to a file or to nothing is replaced, as in a shell. A relative link that leads through such a link is followed name by name.

**Test.** `TestMoveFollowsAnAbsoluteLinkToADirectory`.

**Not taken.** If the device followed the link itself, it would wait on its own mount, or on any disk that the link names.

**Cost.** One more call to the device for each `mv`.

**Left.** The API's own `move` still replaces such a link.
