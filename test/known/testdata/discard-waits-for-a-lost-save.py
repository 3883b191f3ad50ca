"""Neither recover nor a discard ends, behind a member's save that follows lost ones. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("failing to recover", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "8200034983", "--seeds", "1", "--scene=")
