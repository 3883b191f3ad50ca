package folder

import "slices"

// CopiesOf returns the conflict copies of the file at path, which may itself be gone.
func (w View) CopiesOf(path string) (copies []Entry) {
	n, err := w.resolve(path, w.t.enterDir)
	if err != nil || !slices.ContainsFunc(n.slot.files, func(f file) bool { return f.copy }) {
		return nil
	}
	for _, f := range w.t.named(n.in, n.name) {
		if f.copy {
			copies = append(copies, f.entry(n.dirPath))
		}
	}
	return copies
}

// FileNames returns, in order, up to limit names after the given one at which the view's
// directory may have a file or link. It reads no version, so a name may prove to be empty.
func (w View) FileNames(after string, limit int) (names []string) {
	if w.t.dirs[w.dir] == nil {
		return nil
	}
	for _, d := range w.t.group(w.t.dirs[w.dir]) {
		prefix, end := key(nameRows, d.id[:]), len(names)+limit
		for k := range w.t.rows.Scan(prefix, prefix+after+"\x00") {
			if names = append(names, k[len(prefix):]); len(names) == end {
				break
			}
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return names[:min(len(names), limit)]
}

// DirNames returns the names of the directories in the view's directory.
func (w View) DirNames() []string {
	if w.t.dirs[w.dir] == nil {
		return nil
	}
	return w.t.group(w.t.dirs[w.dir]).dirNames(subsOf)
}
