package simdisk

// Cached returns a new disk with what a program would read now, synced or not.
func (d *Disk) Cached() *Disk {
	names := map[string]*inode{}
	for name, n := range d.names {
		names[name] = &inode{dir: n.dir, synced: n.data}
	}
	c := &Disk{rng: d.rng}
	c.restore(names)
	return c
}
