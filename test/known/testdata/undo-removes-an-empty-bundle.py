"""An undo removes an empty bundle that an earlier undo had put back. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("astray: ", "go", "test", "./test/foldersim", "-run", "UnitsWithADepot$", "-args", "-seed", "16112639", "-without", "16679564", "-seeds", "1")
