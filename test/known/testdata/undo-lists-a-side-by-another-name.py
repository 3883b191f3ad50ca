"""An undo's list names a conflict copy that then has another name. Any change may shift the schedule."""

from replay import replay

replay("is not done", "go", "test", "./test/foldersim", "-run", "ALateUndoEnds", "-args", "-seed", "30397", "-seeds", "1")
