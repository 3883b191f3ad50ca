"""A power cut just after a device has copied another's side leaves that side neither shown nor listed. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("hidden: ", "go", "test", "./test/foldersim", "-run", "UnitsWithADepot", "-args", "-seed", "11000719", "-seeds", "1", "-without", "16000051")
