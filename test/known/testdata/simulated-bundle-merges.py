"""A bundle that is made again gets a file of another device's, as a conflict copy. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("mixed: ", "go", "test", "./test/foldersim", "-run", "UnitsWithADepot$", "-args", "-seed", "17002625", "-seeds", "1")
