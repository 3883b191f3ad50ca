package folder

import "slices"

// A part is one file id's share in a file of the view.
type part struct {
	meta   Meta
	face   *Version
	bodies []*Version // all with the same bytes
	tweaks []*Version
	// whole is set unless the id has edits with other bytes too.
	whole bool
	at    Link // the name by which it was found
}

// A file is one file or link of the view: all that have one name and the same
// bytes, best first.
type file struct {
	parts []part
	name  string // as shown
	copy  bool
}

// A slot is what a directory of the view has under one name.
type slot struct {
	files []file     // best first; copies do not have their own names yet
	holds []*Version // deletions that keep the name empty
}

func (t *records) slot(g group, name string) (s slot) {
	var parts []part
	for _, d := range g {
		versions := t.claimed(t.claims(key(nameRows, d.id[:], name)))
		for len(versions) > 0 { // A file's versions stand together.
			n := 1
			for n < len(versions) && versions[n].File == versions[0].File {
				n++
			}
			parts = s.addParts(parts, versions[:n:n], Link{d.id, name})
			versions = versions[n:]
		}
	}
	if parts = dropLooks(parts); len(parts) == 1 {
		s.files = []file{{parts: parts, name: name}}
	} else {
		s.files = gather(parts, name)
	}
	if len(s.files) > 0 {
		rank := s.files[0].parts[0].rank()
		s.files[0].copy = g.sub(name) != nil || rank == asideRank || s.held() > max(rank, 0)
	}
	return s
}

func (s *slot) addParts(parts []part, h heads, at Link) []part {
	merged, first := h.merge(), len(parts)
	merged.name = at
	index := map[body]int{}
	for _, v := range h.bodies() {
		if !v.Kind.hasBody() {
			s.holds = append(s.holds, v)
		} else if i, ok := index[v.body()]; ok {
			parts[i].bodies = append(parts[i].bodies, v)
		} else {
			index[v.body()], parts = len(parts), append(parts, part{bodies: []*Version{v}, tweaks: merged.tweaks, at: at})
		}
	}
	for i := first; i < len(parts); i++ {
		p := &parts[i]
		slices.SortFunc(p.bodies, nameOrder)
		p.meta, p.face = merged.describe(p.bodies[0])
		p.whole = len(parts) == first+1
	}
	return parts
}

// gather makes one file of the parts that have the same bytes.
func gather(parts []part, name string) (files []file) {
	slices.SortFunc(parts, partOrder)
	index := map[body]int{}
	for _, p := range parts {
		i, ok := index[p.meta.body()]
		if !ok {
			i, index[p.meta.body()] = len(files), len(files)
			files = append(files, file{name: name, copy: true})
		}
		files[i].parts = append(files[i].parts, p)
	}
	return files
}

// named returns a name's files, with each copy named so as to hide nothing else.
func (t *naming) named(g group, name string) []file {
	files := t.slot(g, name).files
	var taken map[string]bool
	var tried map[string]int // by the first choice, which the carriers of a line share
	for i := range files {
		f := &files[i]
		if !f.copy {
			continue
		}
		if taken == nil {
			taken, tried = map[string]bool{}, map[string]int{}
		}
		stand, plain := f.parts[0].bodies[0].stand(), t.needsPlainNames(g)
		first := t.copyName(stand, name, 1, plain)
		for f.name = first; f.name == name || taken[f.name] || t.reserves(g, f.name); {
			tried[first]++
			f.name = t.copyName(stand, name, 1+tried[first], plain)
		}
		taken[f.name] = true
	}
	return files
}

// reserves reports whether a copy must avoid name. A deletion counts, or the
// copy would slip into the place of a file that was just removed.
func (t *records) reserves(g group, name string) bool {
	return slices.ContainsFunc(g, func(d *dir) bool { return d.subs[name] != nil }) || t.isClaimed(g, name)
}

// isClaimed reports whether a file or a deletion has a name.
func (t *records) isClaimed(g group, name string) bool {
	return slices.ContainsFunc(g, func(d *dir) bool { return t.rows.Get(key(nameRows, d.id[:], name)) != nil })
}
