"""A deleted file comes back in a moved directory, since a device that only edited it counts as tidying. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("is back", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "8200042026", "--seeds", "1", "--scene=")
