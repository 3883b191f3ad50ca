"""A thief's changes to a unit cancel out, so an undo does nothing. Its owner works on, and a second undo makes that work a conflict copy. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("conflict from", "go", "test", "./test/foldersim", "-run", "TestUndoTakesAUnitBackWhole", "-args", "-seeds", "600")
