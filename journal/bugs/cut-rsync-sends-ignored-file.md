# A cut rsync sent part of an ignored file

**Found by** the tester of the mount's fixes.

**Symptom.** After a stop during rsync, `.secret.db.nK274I` was sent. So was the temporary file of a `sed -i` that was killed.

**Cause.** The temporary file was only held, and was judged by its own name.

**Fix.** The hold's attribute now carries the name under which a file stands for an ignored one. A file that still has that name when it is judged stays ignored, and one that was renamed is judged by
its new name. It is in the same version as the file, so it outlasts a kill.

Judging every held name by `Staged` was turned down: it would ignore `.env.sample` for good. Only a file that is made with `O_EXCL`, as by `mkstemp`, gets the mark.

**Cost.** The temporary file of a cut run stays on the device until it is deleted. `status` names it.

**Test.** `TestCutRsyncSendsNoPartOfAnIgnoredFile`, `TestCutSedSendsNoPartOfAnIgnoredFile`.

The tester of clients found the same leak after Ctrl-C, with the device running. This fix covers that too.
