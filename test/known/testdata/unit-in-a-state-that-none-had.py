"""Under faults, a unit shows a state that no device had."""
# Needs luck.

from replay import replay

replay("--- FAIL: TestUnits", "go", "test", "./test/foldersim", "-count=1", "-run=TestUnits$", "-seed=9218", "-seeds=1")
