"""A file's history lists a version ahead of the one that has replaced it."""

from replay import replay

replay("which has replaced it", "go", "run", "./cmd/lockbox-lab", "sim", "--seed=4100035702", "--seeds=1")
