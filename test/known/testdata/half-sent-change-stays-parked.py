"""A lost device's half-sent change to a unit stays parked while the members only take turns. Any change may shift the schedule."""

from replay import replay

replay("parked: ", "go", "test", "./test/foldersim", "-run", "UnitsWithADepot$", "-args", "-seed", "16122532", "-without", "16777193", "-reroll", "6", "-seeds", "1")
