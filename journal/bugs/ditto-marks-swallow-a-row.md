# Two ditto marks swallowed a row

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. With a lone `"` as the note of two rows, `evict --from` left the second out, and exited 0.

**Cause.** That is valid CSV, and swallowed rows were noticed only on a parse error.

**Fix.** A file is refused if a later line of a quoted cell has a person in the users' column, or if both ends are lone marks.

**Test.** `TestNobodysRowIsPassedOverOrReadUnderOtherHeadings`.
