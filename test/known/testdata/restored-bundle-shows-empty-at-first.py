"""A bundle that `restore --at` brings back shows empty on a peer as the restore arrives. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("mixed: ", "go", "test", "./test/foldersim", "-run", "UnitsWithADepot$", "-args", "-seed", "16141943", "-without", "16776787", "-seeds", "1")
