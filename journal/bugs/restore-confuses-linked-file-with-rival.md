# A restore confuses a linked file with its rival

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Open.** Reduced from a random history by the tester of the fixes for restore. 0.2.0 has it too.

**Symptom.** Apart, A and B each make `a`, and A links its file as `e`. The names are deleted one by one, and the directory is restored, with exit 0.
If `a` went first, then `e` and then the copy, B's file does not come back. If `e` went first, it comes back with B's bytes. In the other orders only the copy is missing, whose bytes are at `e`.

**Causes.** Deleting `e` is a move of A's file. `deletedWith` takes what went before that move for an earlier file of the name.
And `GiveBack` links `e` to whatever holds the file's other name, which is the rival.

**Tried.** `deletedWith` looked back past moves that only drop names, and `GiveBack` passed over a name that an unrelated file holds. That fixed the script in every order.
Of 8,000 random histories with links, conflicts and undos it cured about 38 faults, but put wrong bytes at a name in four that had none there. So it was taken out.
