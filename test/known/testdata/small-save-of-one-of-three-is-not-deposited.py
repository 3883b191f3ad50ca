"""Three devices share a full depot. A small save is not deposited, though its author has room. Any change may shift the schedule."""

from replay import replay

replay("though its author has room", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "9400021094", "--seeds", "1", "--scene=tight-three")
