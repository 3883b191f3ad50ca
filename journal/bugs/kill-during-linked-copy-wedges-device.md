# A device that was killed during `cp -L` never ended

**Found by** the tester of the fixes for copies and ignore rules. It came with be39d65f, and 0.2.0 does not have it.

**Symptom.** `Projects` is a symbolic link to the mount. The device is killed during `cp -rL Projects/p Projects/q`. About one time in 17 a thread stays in the kernel, `cp` hangs, and `up` refuses to start until `umount -f`.

**Cause.** The device looked at the source by the path in the arguments of `cp`, and so called its own mount. A thread that is killed in such a call waits for its answer, and keeps `/dev/fuse` open. A time limit on the call is no help.

**Fix.** be39d65f is undone, which reopens [a leak](large-copy-sends-ignored-link.md). The mount follows a program's path in one other place: to read the rules at a copy's source, which may be a link into the mount or lie in a bind mount of it. `sources.locate` now walks that path a name at a time, and from the mount's own device number on it asks the folder instead of the kernel.

**Test.** `TestRulesAtASourceAreNotReadThroughTheMount`.

**Cost.** Two system calls for each name in the path of a source's rules, once for each directory. The first version missed rules [in a bind mount](copy-from-bound-directory-sends-ignored.md) and [behind a link](rules-through-link-in-folder-send-ignored.md).

**Left.** Read from the code, and not tried: a source on a file system that is stacked on the mount, such as an overlay, still reaches it. Only reading in another process would rule that out.
