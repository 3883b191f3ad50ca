package hub

// ownFiles is the least that a hub keeps for its files, admins, other hubs, unlocks and the devices that it turns away.
const ownFiles = 64

// lasting counts the connections that devices keep open.
func (s *server) lasting() int64 {
	return s.devices.Load() + s.watchers.Load() + s.pipes.Load() + 2*s.streams.Load()
}

// fileBudget is how many of those there may be.
func (s *server) fileBudget() int64 { return int64(max(s.limits.Devices, budgetOf(s.limits.Files))) }

func budgetOf(files int) int { return files - max(files/10, min(ownFiles, files/2)) }

// outOfFiles reports whether devices' connections leave the hub too few descriptors.
func (s *server) outOfFiles() bool { return s.lasting() > s.fileBudget() }

// shortOfFiles holds a little sooner, so that relays and watchers leave room for devices to attach.
func (s *server) shortOfFiles() bool { return s.lasting() > s.fileBudget()*19/20 }

// connectionLimit is how many connections the hub accepts at once, of any kind. It leaves half of what
// the budget does for files and for dialling other hubs. Further ones wait in the kernel.
func (s *server) connectionLimit() int { return int(s.fileBudget()) + s.spareFiles()/2 }

// lineLimit is how many may be open if a device is to wait for a handshake. The rest are for admins, hubs and members that have missed an eviction.
func (s *server) lineLimit() int { return int(s.fileBudget()) + s.spareFiles()/4 }

func (s *server) spareFiles() int { return max(s.limits.Files-int(s.fileBudget()), ownFiles) }
