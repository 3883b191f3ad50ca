# A restore just after an undo gives the undone side of a conflict

**Open.** Found by the tester of the fixes for restore. 0.2.0 has it too.

**Symptom.** A and B edit `f` apart, and A undoes B, so `f` has A's edit. Within a minute A runs `rm f` and `restore f`, and gets B's bytes. A's edit stays in history.
With a directory, a git repository came back on the undone device's commit. It showed in 14 of 200 random directories with conflicts and an undo.

**Cause.** What one device deletes from a name within a minute [counts as one deletion](restore-after-undo-gives-undone-bytes.md). This undo only strikes B's side and
puts nothing back, so `undoneTo` finds no trace of it. History has a strike of one side and then of the other, as after `rm -r` on a mount.

**Weighed, and not built.** Leaving out the side that went first would drop an honest edit from every directory that `rm -r` deletes. Two narrower guesses of that kind
[each](restore-drops-side-that-undo-kept.md) [lost a version](restore-drops-copy-of-file-linked-apart.md). A sure fix marks an undo's strikes, which changes the format.
