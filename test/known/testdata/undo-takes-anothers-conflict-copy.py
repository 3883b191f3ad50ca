"""Undoing a device removes a conflict copy that is not its work."""

from replay import replay

replay("none of its doing", "go", "run", "./cmd/lockbox-lab", "sim", "--seed=4200023394", "--seeds=1")
