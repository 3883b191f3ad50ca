"""A deposited edit is lost, once its author has lost its disk and a member frees its base. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("is gone", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "8200001346", "--seeds", "1", "--scene=")
