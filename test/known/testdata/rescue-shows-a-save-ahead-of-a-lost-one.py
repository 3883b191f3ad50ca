"""A lone rescued machine shows a program's later save a second before it gives up the earlier one. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("9130000013", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "9130000013", "--seeds", "1", "--scene=mishap-three")
