"""In a full depot, a device's copies for another displace one that it has yet to collect. Any change may shift the schedule."""

from replay import replay

replay("begins without", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "9400003517", "--seeds", "1", "--scene=tight-three")
