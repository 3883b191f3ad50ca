"""A chmod is acknowledged, and would not survive a power cut. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("would not survive", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "8200097903", "--seeds", "1", "--scene=")
