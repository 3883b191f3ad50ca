# A second read hid a stale save

**Found by** the tester of known limits.

**Symptom.** A shell copied `f` aside and edited the copy. Another device edited `f`. The shell ran `grep` on `f`, and moved its copy over it. The other edit was only in history.

**Cause.** A program was taken to save from the version that it had read last.

**Fix.** A sighting also says when it took the place of an earlier version. A file that was saved here before that time cannot be made from the newer one, so moving it over that makes a conflict copy.

**Cost.** Someone who reads the other edit and then moves an older file over it on purpose gets a conflict copy too, as does `cmp -s new f || mv new f`.

**Left.** The time is only in memory, so a restart between the read and the move loses it. A change to the copy after the read, even of its name or mode, counts as a merge. `cp copy f` is a new write, and cannot be told from one.

**Test.** Three more cases of `TestAnotherProgramsReadExcusesNoSave`.
