package content

// A HoleSkipper is a reader that knows where its holes are, and so spares
// Codec.Write reading them.
type HoleSkipper interface {
	// SkipHole passes over the hole that comes next, if one does, and returns its size.
	SkipHole() int64
}

// Run returns where the chunk or hole that holds off ends, and which it is. It
// reads no data. off must lie in the file.
func (r *Reader) Run(off int64) (end int64, hole bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n, err := r.cursor.descend(off, nil)
	return n.end(), !n.Stored(), err
}
