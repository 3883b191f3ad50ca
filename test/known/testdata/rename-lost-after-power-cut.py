"""One device renames a file, and its author loses its own later changes to a power cut. The rename is then gone."""

from replay import replay

replay("is gone, though nothing", "go", "run", "./cmd/lockbox-lab", "sim", "--seed=4100059986", "--seeds=1")
