"""An undo of a repository that was made where another had been deleted brings that one back. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("--- FAIL", "go", "test", "./test/foldersim", "-run", "UnitsWithADepot", "-args", "-seed", "8300049", "-seeds", "1")
