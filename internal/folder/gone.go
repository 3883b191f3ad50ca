package folder

import "slices"

// Gone lists what has been deleted from a directory, which may itself be
// deleted, and is still in history. Each entry is the last version with a body,
// or a directory, with the Time and Author of its deletion.
func (w View) Gone(path string) ([]Entry, error) {
	n, err := w.resolve(path, enterEver)
	if err != nil {
		return nil, err
	}
	g := n.sub
	if n.in != nil {
		g = n.in.everSub(n.name)
	}
	var out []Entry
	for _, name := range names(g, gravesOf) {
		past := slices.DeleteFunc(g.versions(pastOf, name), func(v *Version) bool { return !v.Kind.hasBody() || !v.is(shown) })
		if len(past) > 0 && g.sub(name) == nil && g.files(name) == nil {
			last, grave := slices.MaxFunc(past, ageOrder), slices.MaxFunc(g.versions(gravesOf, name), ageOrder)
			e := NewEntry(last, last.Meta, joinPath(n.path(), name))
			e.Time, e.Author = grave.Time, grave.Author.Value()
			out = append(out, e)
		}
	}
	for _, name := range names(g, goneOf) {
		if g.sub(name) == nil {
			out = append(out, g.everSub(name).entry(joinPath(n.path(), name)))
		}
	}
	return out, nil
}
