"""A change is called deposited, and no member shows it without its author. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("called deposited", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "8200068583", "--seeds", "1", "--scene=")
