# `restore --at` deleted a plain directory that stood as a unit's conflict copy

**Found by** a model testing the real programs. Release 0.3.0 merged the two instead.

**Symptom.** Apart, one device made a unit, and another a plain directory of that name. Any restore of the parent to a time after that removed the plain one, and exited 0.

**Cause.** Only a stamped directory counted as a side. The plain one marked the unit as not whole, which an unchanged unit is not asked, and then went as a copy that matched no side.

**Fix.** Such a directory is taken out before the sides are weighed, and goes back by files. If it has been deleted or renamed since, it is made again, under the name that it had as a copy.

**Left.** By reading: it is not made again if the unit has been copied since, as after a conflict. The restore then refuses the unit if that has changed, and otherwise says nothing.

**Test.** `TestRestoreKeepsAPlainDirectoryThatStoodBesideAUnit`.
