"""With no history, a repository that was deleted and moved apart, and is moved again, lacks its index. Any change may shift the schedule."""

from replay import replay

replay("mixed: ", "go", "test", "./test/foldersim", "-run", "UnitsWithADepot$", "-args", "-seed", "17305012", "-seeds", "1")
