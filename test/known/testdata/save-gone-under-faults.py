"""A save is gone, though nothing that was kept has replaced it."""

from replay import replay

replay("nothing that was kept replaced it", "go", "run", "./cmd/lockbox-lab", "sim", "--seed=4200082621", "--seeds=1")
