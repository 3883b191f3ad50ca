"""A refill brings back a file whose deletion only a checkpoint tells of. Any change may shift the schedule."""

from replay import replay

replay("is back", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "8600004891", "--seeds", "1", "--scene=")
