# An editor's save dropped this device's own side of a conflict

Found by a model testing 0.4.0.

**Symptom.** An editor had read another device's side. This device's side then took the name, by a rename, by `lockbox mv`, or because the other was deleted. The editor saved, and that side was only in history.

**Cause.** The mount took any later version of this device's for one that was made from what the editor had read. It went by the order of history, and the two were concurrent.

**Fix.** A sighting of another device's version moves only by a save on the mount, and renaming a conflict copy is no save. Moving it along ancestry alone missed the command, and never moving it made copies of one device's own work.

**Cost.** A spare copy if a command changes another device's file under an open editor.

**Tests.** `TestAnEditorHasNotReadOnesOwnSideThatTakesTheName`.
