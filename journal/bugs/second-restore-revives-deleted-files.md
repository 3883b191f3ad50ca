# Deleted files came back once a renamed directory was restored twice

**Found by** a model testing 0.4.0.

**Symptom.** A desktop renamed a directory. Long after, a laptop deleted and restored it twice. The desktop then wrote again every file that the laptop had deleted there since the rename.

**Cause.** A restored directory replaces nothing, so the rename is not among its ancestors. The mover took any such deletion that arrived after its move for one that was made apart.

**Fix.** The mover needs what every other device does: a version that the move and the deletion both come from. The order of arrival can only rule a contest out. A deletion that names the move is never apart from it.

**Test.** `TestRestoringARenamedDirectoryTwiceRevivesNothingElse`.
