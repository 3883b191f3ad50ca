"""A last rescue lacks a conflict copy that the members show. Any change may shift the schedule."""

from replay import replay

replay("same: a last rescue", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "8200000578", "--seeds", "1", "--scene=stocked")
