"""After a rescue, two evictions and lost disks, one member lacks two files that another shows. Any change may shift the schedule."""

from replay import replay

replay("same: d0 shows", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "88201086", "--seeds", "1", "--scene=rescues")
