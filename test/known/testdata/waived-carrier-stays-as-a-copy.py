"""A version that was brought back, waived and then found stays as a conflict copy, which only a new device strikes. Any change may shift the schedule."""

from replay import replay

replay("9200000913", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "9200000913", "--seeds", "1", "--scene=stocked")
