"""A restart in the middle of a checkpoint hides synced saves that had shown, until the rest has come. Any change may shift the schedule."""

from replay import replay

replay("would not survive", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "9300040012", "--seeds", "1", "--scene=")
