package folder

// ListFew is List for a directory of at most so many entries, and reports whether it is one. It takes no
// longer for a larger one.
func (w View) ListFew(path string, most int) (entries []Entry, ok bool) {
	n, err := w.existing(path)
	if err != nil || n.sub == nil {
		return nil, true
	}
	count := 0
	for range w.subdirs(n.sub, false) {
		if count++; count > most {
			return nil, false
		}
	}
	for range w.namesIn(n.sub, nameRows) {
		if count++; count > most {
			return nil, false
		}
	}
	entries, _ = w.List(path) // It has just been found.
	return entries, true
}
