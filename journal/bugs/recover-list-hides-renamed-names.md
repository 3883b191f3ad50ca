# The list of recover hid the names that would go

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** It named `junk`, and taking it removed `taxes`.

**Cause.** A change was described by one path: a rename's new one, or a deletion's first.

**Fix.** Each change also lists the present paths of its file and of all that it replaces.

**Test.** `TestWhatIsLeftListsTheNamesThatItTakesAway`.
