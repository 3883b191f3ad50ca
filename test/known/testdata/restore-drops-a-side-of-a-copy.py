"""`restore --at` leaves out a side where a unit's conflict copy has had a conflict of its own. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("astray: ", "go", "test", "./test/foldersim", "-run", "UnitsWithADepot$", "-args", "-seed", "16141883", "-without", "14498492", "-seeds", "1")
