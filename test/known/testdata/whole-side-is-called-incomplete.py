"""A whole side of a unit is named as incomplete, for a save that a power cut took before it. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("incomplete: ", "go", "test", "./test/foldersim", "-run", "UnitsWithADepot$", "-args", "-seed", "23000789", "-seeds", "1")
