package hub

// descriptors returns Windows's fixed limit on a process's handles.
func descriptors() int { return 1 << 24 }
