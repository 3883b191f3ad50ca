"""A change is called deposited, and no member can show it without its author. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("was called deposited", "go", "run", "./cmd/lockbox-lab", "sim", "--seed=7390010856", "--seeds=1")
