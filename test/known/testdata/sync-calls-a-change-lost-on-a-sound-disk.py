"""In a schedule with rescues, a device's sync says that a change was lost, though its disk is sound. Any change may shift the schedule."""

from replay import replay

replay("on a sound disk", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "88200549", "--seeds", "1", "--scene=rescues")
