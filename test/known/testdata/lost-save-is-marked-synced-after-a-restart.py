"""A save whose bytes were lost is marked as synced after a restart. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("never had", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "8200001479", "--seeds", "1", "--scene=")
