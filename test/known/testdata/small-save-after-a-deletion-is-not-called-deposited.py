"""In a tight depot, a small save that follows a large file's deletion is not called deposited. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("is small and is not deposited", "go", "run", "./cmd/lockbox-lab", "sim", "--scene", "tight-two", "--seed", "8700500155", "--seeds", "1")
