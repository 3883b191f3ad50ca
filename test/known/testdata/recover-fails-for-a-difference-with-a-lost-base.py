"""`recover` goes on failing for a difference whose base is lost too. Any change may shift the schedule."""

from replay import replay

replay("which lack nothing", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "8100000292", "--seeds", "1", "--scene=mishap-trip")
