package api

// descriptorLimit is the number of handles that Windows lets a process hold.
func descriptorLimit() uint64 { return 1 << 24 }
