"""In a full depot, a spare changes which copy gives way, and a file comes late. Any change may shift the schedule."""

from replay import replay

replay("begins without", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "9400022615", "--seeds", "1", "--scene=tight-three")
