package folder

import (
	"crypto/sha256"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"lockbox/internal/rules/causal"
)

// Editors such as vim and emacs save by moving the file to a backup name and
// writing a new one. An edit made elsewhere meanwhile must not follow the move, or
// it would be hidden in the backup, and then deleted with it. So a file that takes
// a name from which this device has just set another aside takes that one's id,
// and the backup gets a new one.

const (
	vacancyTime  = time.Minute
	maxVacancies = 256
	// backupLead keeps another device's renames of the backup from taking the new file along.
	backupLead = 8 * oneMove
)

// A vacancy is what was moved away from a name.
type vacancy struct {
	bodies []*Version
	at     int64
	// to is the backup's name, and moves the file's count once it had that.
	to    Link
	moves uint32
	by    uint64 // see Plan.Process
}

// IsBackupOf reports whether a file that is moved to name is being set aside by an
// editor: to f~ or x.tmp anywhere, or to f.1 or .f beside it.
func IsBackupOf(name, old Link) bool {
	before, after, found := strings.Cut(name.Name, old.Name)
	marked := strings.IndexAny(after, ".-_ #") == 0 || after == "" && strings.ContainsAny(before, ".~#")
	return IsBackupName(name.Name) || found && marked && name.Parent == old.Parent
}

// IsThrowawayOf reports whether name is that of a backup which its editor is about to delete. No save of old follows it there.
func IsThrowawayOf(name, old string) bool {
	return strings.HasSuffix(name, "~") && !strings.HasSuffix(old, "~")
}

// IsBackupName reports whether a name is for backups alone, unlike log.1.
func IsBackupName(name string) bool {
	return strings.HasSuffix(name, "~") || slices.Contains([]string{".tmp", ".bak", ".old", ".orig"}, strings.ToLower(path.Ext(name)))
}

func (p *Plan) noteVacancy(from *part, to Link, moves uint32) {
	t := p.t
	if !IsBackupOf(to, from.at) {
		return
	}
	if len(t.vacated) >= maxVacancies {
		maps.DeleteFunc(t.vacated, func(_ Link, v vacancy) bool { return p.now-v.at > int64(time.Second) })
	}
	if t.vacated == nil || len(t.vacated) >= 4*maxVacancies {
		t.vacated = map[Link]vacancy{}
	}
	t.vacated[from.at] = vacancy{from.bodies, p.now, to, moves, p.Process}
}

// identify gives m an id, and n as its only name. It adds to victims what m then
// replaces.
func (p *Plan) identify(n *node, m *Meta, victims []*Version) (_ []*Version, err error) {
	at := n.link()
	m.Moves, m.Touches = 0, 0
	m.setName(at)
	if m.File, err = p.newID(); err != nil {
		return nil, err
	}
	left, moved, ok := p.vacancyAt(at)
	if !ok || n.isFile() {
		return victims, nil
	}
	backup, _ := moved.describe(left[0])
	source := left[0]
	if shown, earlier := p.shownFor(file{parts: []part{{meta: backup, face: source, at: backup.link()}}}); earlier {
		// The editor has set aside the version that stands in, and the unseen one stays.
		source, backup.Content, backup.MTime, left = shown.Version, shown.Content, shown.MTime, nil
	}
	m.Moves, m.Touches = backup.Moves+backupLead, backup.Touches+1
	p.t.keepLinks(&backup, &backup)
	m.File, backup.File = backup.File, m.File
	i := p.draft(&backup, nil)
	p.Drafts[i].Needs = []causal.Dot{source.Dot} // It is no safer than its source.
	return slices.Concat(victims, left, moved.tweaks), nil
}

// vacancyAt returns the versions that have just left a name, and their file, if
// nothing but other devices' edits has happened to that since.
func (p *Plan) vacancyAt(at Link) (left []*Version, m merged, ok bool) {
	v, ok := p.t.vacated[at]
	if !ok || time.Duration(p.now-v.at).Abs() > vacancyTime {
		return nil, m, false
	}
	if v.by != p.Process && !IsBackupName(v.to.Name) { // A name such as log.1 is meant to last.
		return nil, m, false
	}
	h := p.t.headsOf(v.bodies[0].File)
	if h.bodies() == nil {
		return nil, m, false
	}
	m = h.merge()
	editedHere := slices.ContainsFunc(h.bodies(), func(b *Version) bool {
		return b.Author == m.moved.Author && !slices.ContainsFunc(v.bodies, func(seen *Version) bool { return seen.Dot == b.Dot })
	})
	d := v.bodies[0].Dot
	stillHeld := p.t.Shown.Has(d) || p.t.Past.Has(d) && !slices.Contains(p.t.Get(d).by.Authors, m.moved.Author)
	return v.bodies, m, m.name == v.to && m.moved.Moves == v.moves && m.moved.Role == Move && !editedHere && stillHeld
}

// The sides of a conflict share an id, so a move or a touch would speak for them all. The
// side that leads keeps the id, since that is the file which other devices go on editing.
// The others are first given ids of their own, where they stand.

// leads reports whether f comes first among the sides of its file.
func (p *Plan) leads(f *part) bool {
	return f.whole || p.sidesOf(f)[0].bodies[0].Dot == f.bodies[0].Dot
}

func (p *Plan) sidesOf(f *part) []part {
	sides := new(slot).addParts(nil, p.t.headsOf(f.meta.File), f.at)
	slices.SortFunc(sides, partOrder)
	return sides
}

// separate makes f, which leads, the only side of its file.
func (p *Plan) separate(f *part) {
	if f.whole {
		return
	}
	for _, side := range p.sidesOf(f)[1:] {
		side.meta.Rank = asideRank
		p.setApart(&side)
		// Or else a device that has only this side would have nothing left of the file.
		p.Drafts[len(p.Drafts)-1].Needs = []causal.Dot{f.bodies[0].Dot}
	}
	f.whole = true
}

// setApart makes a side a file of its own. That is an echo, so it still goes if another device
// has deleted or edited the side meanwhile. Devices that set one side apart agree on its id.
func (p *Plan) setApart(side *part) {
	body := side.bodies[0]
	d, original := body.Echo(), body.original()
	origin := *d.Extra.Origin
	if origin.Stand != nil {
		origin.Stand = &Stand{origin.Stand.Tag, origin.Stand.Author, side.face.stand().Time}
	}
	d.Meta = side.meta
	d.File = sideID(body.File, original)
	d.SetOrigin(&origin)
	d.replace(side.bodies[1:min(len(side.bodies), strikeSize)])
	p.Drafts = append(p.Drafts, d)
}

func sideID(of FileID, body causal.Ref) FileID {
	id := sha256.Sum256(append(causal.AppendDot(of[:], body.Dot), body.Check[:]...))
	return FileID(id[:])
}

// isSetApartFrom reports whether f was a side of another file, and has not been edited since.
func (f file) isSetApartFrom(other file) bool {
	return f.parts != nil && other.parts != nil && f.parts[0].meta.File == sideID(other.parts[0].meta.File, f.parts[0].bodies[0].original())
}

// follow returns n, or if that is empty, where a file with an id is found that it once led to.
func (p *Plan) follow(n node, id FileID) node {
	if id == (FileID{}) || n.found() || LooksLikeCopy(n.name) {
		return n
	}
	if i := slices.IndexFunc(n.slot.files, func(f file) bool { return f.parts[0].meta.File == id }); i >= 0 {
		n.file = n.slot.files[i] // The name is held, and the move may be on its way.
		n.file.copy = false
		return n
	}
	names := p.t.NamesOf(id)
	if names == nil || IsThrowawayOf(names[0].Name, n.name) || slices.ContainsFunc(names, func(l Link) bool {
		return l.Name == n.name && slices.Contains(n.in, p.t.dirs[l.Parent])
	}) {
		return n
	} else if there, err := p.t.At(names[0].Parent).resolve(names[0].Name, p.t.enterDir); err == nil {
		return p.follow(there, id) // It may be on its way from there too.
	}
	return n
}
