"""A device denies a synced file after a power cut and its author's eviction. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("answers as if there were no", "go", "run", "./cmd/lockbox-lab", "sim", "--seed=7320024029", "--seeds=1")
