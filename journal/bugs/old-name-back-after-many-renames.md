# An old name returns after many renames (open)

**Symptom.** Found by the tester who played the journal's admitted limits. One name of a linked file is renamed twenty times while
another device edits it. The first name comes back.

**Cause.** A version remembers only some 16 lost names.

**Why it stays.** An edit would have to bring no names, which changes the rule of merging, and 0.2.0 would then show another folder. Under that rule the renamer must
list the name that the absent device knows, and that can be any of them. The format allows 800, so no list ends the bug. Two longer ones were built and tried.

| List | This case | What breaks |
|---|---|---|
| Every lost name, with its count | right | A list of 16 is taken to know of all earlier losses, so a name that was deleted apart comes back. And the next row's fault. |
| The older ones with a count of 0 | right | A writer that trims its list as 0.2.0 does, and later uses an old name again, loses that name to an edit made apart. |

To lose a name that is in use is worse than to get back one that is not. No bytes are lost.
