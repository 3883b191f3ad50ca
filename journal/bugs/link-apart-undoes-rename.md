# A link made apart undoes a rename

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Symptom.** Found by the tester who played the journal's admitted limits. One device renames `old` to `new`. Another links it,
and renames the link. The file ends as `old` and `extra`.

**Cause.** The link's rename counts as a move, and wins. The plain rename lists no lost name.

**Why no writer can fix it.** 0.2.0 must show the same folder, so the rule of merging stays, and only what is written can change. By that rule a version
that lists any lost name keeps all its names, unless another lists them as lost. A writer cannot know what is done apart, and so has three choices. Each was built and tried.

| Choice | This case | What breaks |
|---|---|---|
| The plain rename lists `old` as lost | right | Any two renames of one file that are made apart give it both names. |
| The link's rename lists nothing | right | A renamed link gets its former name back from any edit that was made apart. |
| As today | `old` and `extra` | This case. |

The first two break commoner cases. A chore could take `old` away afterwards, but only while a head still shows that `new` came from it. After an edit none does, and the
same heads arise from a rename of `new` to `old`, which must stand. It was not built. No bytes are lost.
