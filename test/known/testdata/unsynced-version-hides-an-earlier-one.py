"""A device shows a version that it lacks, and that was never synced, in place of one that it had."""

from replay import replay

replay("in place of an earlier version", "go", "run", "./cmd/lockbox-lab", "sim", "--seed=4200024756", "--seeds=1")
