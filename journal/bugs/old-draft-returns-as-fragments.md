# A draft of 0.2.0 came back as fragments

**Found by** the tester of the fixes to joining again.

**Symptom.** The draft was of a file in a directory that only the laptop had. After joining again it was 799,992 zeros and the write, in the root, though its base was whole in the folder. The name was garbled too.

**Cause.** Such a draft has no path, and the directory had a new id. The second mark in the name took the dots of the first one's time for an extension.

**Fix.** A draft with no path, whose name leads nowhere, looks through the folder for its base. It takes the file's name only if its directory is gone and exactly one file has both that name and those bytes.
Otherwise it goes beside a file that has the bytes.

**Cost.** One walk of the folder for each attempt to save such a draft.

**Test.** `TestDraftWithNoPathFindsItsFileByItsBase`.

The tester of the operator's tools found the same after another device had only renamed the file. The update is then whole, and beside the file under its new name.
