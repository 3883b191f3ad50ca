# An old name returns after many renames (open)

**Symptom.** Found by the tester who played the journal's admitted limits. One name of a linked file is renamed twenty times while
another device edits it. The first name comes back.

**Cause.** A version remembers only some 16 lost names.

**Fix.** None. An edit would have to bring no names, which changes the rule of merging, and 0.2.0 would then show another folder.
No bytes are lost.
