package drafts

import (
	"cmp"
	"context"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/compact"
	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/unit"
	"lockbox/internal/shell/files"
)

// A leftover is a draft of an earlier run.
type leftover struct {
	*Left
	name string
	// pastDamage says that the records after one that does not open count too.
	pastDamage bool

	// These are set once it has been read.
	sealer cipher.AEAD
	point              // the last that is whole
	timely point       // the last that is not early
	stored content.Ref // see kindStored
	rests  bool        // it has that record
	blank  bool        // it can be read, and has no whole state
	// pin keeps the base from being collected, since history may not.
	pin *replica.Lease
	// saved says that the last whole state is in a version on the disk.
	saved, remainsSaved bool
	// mate is the draft of this database's log, or of this log's database. follows says
	// that only that sends this one beside its file.
	mate    *leftover
	follows bool
}

// A point is one of a draft's states.
type point struct {
	state   State
	ends    int  // how many lead to it
	cleared bool // nothing of the base is left
}

func (d *leftover) label() string {
	return cmp.Or(d.state.Path, d.state.Name, path.Join(dirName, d.name))
}

func (d *leftover) release() {
	if d.pin != nil {
		d.pin.Release()
	}
}

func (d *leftover) each(visit func(record, []byte) error) error {
	return read(d.home, d.name, d.sealer, d.pastDamage, func(plain []byte) error {
		var r record
		n, err := binary.Decode(plain, binary.BigEndian, &r)
		if err != nil {
			return err
		}
		return visit(r, plain[n:])
	})
}

// load finds the draft's key and its last whole state.
func (d *leftover) load() error {
	for i := 0; i < len(d.sealers) && d.ends == 0; i++ {
		if err := d.loadWith(d.sealers[i]); err != nil {
			d.ends = 0
			return err
		}
		if i > 0 && !d.state.Ignored { // RekeyBeside has yet to succeed.
			d.state.Rewrite, d.timely.state.Rewrite = true, true
		}
	}
	if d.blank = d.ends == 0; d.blank {
		return fmt.Errorf("%s in the home is damaged, or was sealed with a key that is gone: delete it to give those writes up", path.Join(dirName, d.name))
	}
	if under := d.under(); d.pin == nil && under.Stored() {
		if d.pin = d.folder.LeaseOn(d.state.Ignored); d.pin != nil {
			d.pin.Pin(under)
		}
	}
	return nil
}

// under returns the content that the records change.
func (d *leftover) under() content.Ref {
	if d.rests {
		return d.stored
	}
	return d.state.Base
}

func (d *leftover) loadWith(sealer cipher.AEAD) error {
	var detailed []byte
	var footing unit.Footing
	cleared := false
	d.sealer = sealer
	return d.each(func(r record, tail []byte) (err error) {
		switch {
		case r.Kind == kindEnd:
			d.state, err = parseState(r, tail, detailed)
			d.state.Footing = footing
			if d.ends, d.cleared = d.ends+1, cleared; !d.state.Early {
				d.timely = d.point
			}
		case r.Kind == kindStored:
			d.stored, err = content.ReadRef(compact.NewReader(tail))
			d.rests = true
		case r.Kind == kindClear && len(tail) > 0:
			detailed, footing = slices.Clone(tail), unit.Footing(r.From)
		case r.Kind == kindClear:
			cleared = cleared || r.From == 0 && r.To >= content.MaxSize
		}
		return err
	})
}

// loss says if durable writes lie beyond the last whole state.
func (d *leftover) loss() error {
	return withReader(d.home, d.name, d.sealer, func(r *reader) error {
		if damaged, err := r.damaged(); err != nil || !damaged {
			return err
		}
		return fmt.Errorf("%s in the home is damaged, so some writes to %s cannot be read: check that file and any copy beside it with \"damaged\" in its name, and then delete the draft", path.Join(dirName, d.name), d.label())
	})
}

// remains returns the draft as it reads with its damage left out, if that gives a later state.
// The caller releases it.
func (d *leftover) remains() *leftover {
	rest := &leftover{Left: d.Left, name: d.name, pastDamage: true}
	if rest.load() != nil || rest.ends <= d.ends {
		rest.release()
		return nil
	}
	return rest
}

// saveRemains is for a draft that has proved to be damaged.
func (d *leftover) saveRemains(ctx context.Context) {
	if d.remainsSaved {
		return
	}
	if rest := d.remains(); rest != nil {
		defer rest.release()
		d.remainsSaved = rest.save(ctx) == nil // The draft is reported either way.
	}
}

// replay applies the changes up to the last whole state.
func (d *leftover) replay(e *content.Editor, store content.Store) error {
	ends := d.ends
	return d.each(func(r record, tail []byte) (err error) {
		switch {
		case ends == 0, r.Kind == kindStored, r.Kind == kindClear && r.From == r.To:
		case r.Kind == kindClear:
			err = e.Clear(store, r.From, r.To)
		case r.Kind == kindWrite:
			_, err = e.WriteAt(tail, r.From)
		default:
			ends--
			err = e.Truncate(r.To)
		}
		return err
	})
}

// Recovered is the file that a draft makes. It must be closed.
type Recovered struct {
	// Path is where it goes, from the root.
	Path string
	// Links has the paths of the file's other hard links, which change with it.
	Links   []string
	Content content.Ref
	Attrs   files.Attrs
	// Ignored says that it is to stay on this device.
	Ignored bool
	// Lease holds the content.
	Lease *replica.Lease

	key    content.Key
	at     site
	beside bool
	// overHalf says that it replaces the file that is there.
	overHalf bool
	// whole says that the base was found, and isNew that it neither has nor had a file.
	whole, isNew bool
}

// Close lets go of the content.
func (r *Recovered) Close() { r.Lease.Release() }

// leaseBase returns a lease on the side that the file belongs on, and the content that the
// changes are made to. That is zero, and whole is false, if it is needed and gone for good.
func (d *leftover) leaseBase(ctx context.Context, at *site) (lease *replica.Lease, base content.Ref, whole bool, err error) {
	s := &d.state
	var source *files.File
	if !d.cleared && s.Base.Size > 0 && !d.rests {
		if source, err = at.dir.OpenBytes(ctx, at.name, s.Base.Sum); err == nil {
			defer source.Close()
		} else if !files.HasNoPlace(err) {
			return nil, base, false, err
		}
	}
	if source != nil && (source.Ignored || !s.Ignored) {
		lease = d.folder.LeaseFor(at.name, source).Until(ctx)
		return lease, source.Content, true, lease.Fetch(&source.Entry)
	} else if s.Ignored { // Its rule may have gone since it was made.
		if lease, err = d.folder.IgnoredLease(); err != nil {
			return nil, base, false, err
		}
	} else {
		lease = d.folder.LeaseOn(false)
	}
	if lease.Until(ctx); d.cleared || d.pin == nil {
		return lease, base, d.cleared || d.under().Size == 0 || s.Path != "" && !d.under().Stored(), nil
	}
	err = lease.Fetch(&files.Entry{Meta: folder.Meta{Content: d.under()}})
	if errors.Is(err, replica.ErrNotHere) || errors.Is(err, replica.ErrDamaged) {
		return lease, base, false, nil
	}
	return lease, d.under(), true, err
}

// build makes the file of the last whole state. An update takes its file's name, as after
// a crash on a local disk. A rewrite or a new file is half done, and so goes beside its name, as does an
// update to a version that is no longer current.
func (d *leftover) build(ctx context.Context) (*Recovered, error) {
	if err := d.load(); err != nil {
		return nil, err
	}
	at, err := d.locate(ctx)
	if err != nil {
		return nil, err
	}
	lease, base, whole, err := d.leaseBase(ctx, &at)
	s := &d.state
	r := &Recovered{Lease: lease, at: at, whole: whole, Attrs: files.Attrs{Mode: &s.Mode, MTime: &s.MTime, Xattrs: s.Xattrs}}
	if err == nil {
		e := d.folder.NewEditor(lease, base)
		if err = d.replay(e, lease); err == nil {
			r.Content, r.key, err = e.Commit()
		}
		e.Close()
	}
	if err != nil {
		if lease != nil {
			r.Close()
		}
		return nil, err
	}
	r.Ignored = d.folder.Ignores(lease) || s.Guarded
	r.isNew = at.now.Kind == folder.Stub && s.Base.Size == 0
	justBegun := r.isNew && strings.HasSuffix(d.name, unsyncedSuffix) // It may be half of a plain save.
	unfinished := s.Size > 0 && (s.Unfinished || justBegun)
	isLog, outdated := d.inUnit(&at)
	r.beside = d.pastDamage || outdated || (s.Early || unfinished) && !isLog || !r.isNew && (s.Rewrite || at.guessed || !hasBytes(&at.now, s.Base) || d.setBack(ctx, &at)) || d.harmsDatabase(ctx, r)
	r.beside = r.beside && !hasBytes(&at.now, r.Content)
	return r, nil
}

// inUnit reports whether the draft is of a log that a unit's program needs after a crash, and
// whether its unit has gone on without it. The writes would then be mixed into another device's state.
func (d *leftover) inUnit(at *site) (isLog, outdated bool) {
	if d.state.Footing == 0 {
		return false, false
	}
	use, _ := at.dir.Use(at.name)
	return use.Log && !d.state.Rewrite, at.dir.Footing() != d.state.Footing
}

// besideName returns another name for r, or for the database whose log that is. It is the same at every start.
func (d *leftover) besideName(r *Recovered, name string) string {
	mark := "unfinished"
	if !r.whole {
		mark = "fragments"
	} else if d.pastDamage {
		mark = "damaged"
	}
	name = files.MarkedName(name, mark, time.Unix(0, d.state.MTime), false)
	if r.Ignored {
		return ignore.AsideName(name, fmt.Sprintf("%x", sha256.Sum256([]byte(d.name))))
	}
	return name
}

// recover returns the draft's files. An early state comes after the last one that is not.
func (d *leftover) recover(ctx context.Context) ([]*Recovered, error) {
	if err := d.load(); err != nil || d.followsLostSave(ctx) {
		return nil, err
	}
	last, err := d.recoverState(ctx)
	if len(last) == 0 || !d.state.Early || d.timely.ends == 0 || !last[0].beside {
		return last, err
	}
	earlier := *d
	earlier.point = d.timely
	first, err := earlier.recoverState(ctx)
	if err != nil || len(first) > 0 && first[0].Content.Sum == last[0].Content.Sum {
		closeAll(last)
		return first, err
	}
	return append(first, last...), nil
}

// followsLostSave reports whether all the changes are to a version that had not reached the disk, and went with the crash.
func (d *leftover) followsLostSave(ctx context.Context) bool {
	if d.timely.ends > 0 || d.cleared || d.pin == nil || !strings.HasSuffix(d.name, unsyncedSuffix) || d.pin.Holds(d.under()) {
		return false
	}
	at, err := d.locate(ctx)
	if err != nil {
		return false
	}
	source, err := at.dir.OpenBytes(ctx, at.name, d.state.Base.Sum)
	if err == nil {
		_ = source.Close() // It only releases.
	}
	return files.HasNoPlace(err)
}

// recoverState returns the file of d's state, after the copy of a database that it needs, if any.
func (d *leftover) recoverState(ctx context.Context) ([]*Recovered, error) {
	if void, err := d.isVoid(ctx); void || err != nil {
		return nil, err
	}
	r, err := d.build(ctx)
	if err != nil {
		return nil, err
	}
	all := []*Recovered{r}
	db, err := d.place(ctx, r)
	if db != nil {
		all = []*Recovered{db, r}
	}
	if err == nil && !r.beside && !r.isNew {
		d.inherit(ctx, r)
	}
	if err != nil {
		closeAll(all)
		return nil, err
	}
	for _, r := range all {
		if r.beside { // A unit's program may read every file that it finds there.
			r.at.leaveUnit(ctx)
		}
		r.Path = r.at.path(ctx)
	}
	return all, nil
}

func closeAll(all []*Recovered) {
	for _, r := range all {
		r.Close()
	}
}

// inherit gives r the attributes and the other names of the file that it replaces.
func (d *leftover) inherit(ctx context.Context, r *Recovered) {
	if !d.state.ModeSet {
		r.Attrs.Mode = &r.at.now.Mode
	}
	if !d.state.XattrsSet {
		r.Attrs.Xattrs = r.at.now.Xattrs()
	}
	if links := r.at.now.Links; links != nil {
		for _, l := range links.Names {
			if l.File != r.at.now.File {
				r.Links = append(r.Links, (&site{dir: d.folder.In(l.Parent), name: l.Name}).path(ctx))
			}
		}
	}
}

// setBack reports whether another device has saved the base's bytes again since the draft's last
// write, as a program does that rolls back what it has found half done.
func (d *leftover) setBack(ctx context.Context, at *site) bool {
	history, _ := at.dir.History().Of(ctx, at.name) // With none, nothing says so.
	saves := slices.DeleteFunc(history, func(r folder.Revision) bool {
		return !hasBytes(&r.Entry, d.state.Base) || r.Version == nil || r.Version.Role != folder.Edit || r.Version.Incidental()
	})
	return len(saves) > 1 && saves[0].Time > d.state.MTime && !d.folder.WroteHere(&saves[0].Entry)
}

// save returns once the draft's bytes are in a version on the disk.
func (d *leftover) save(ctx context.Context) error {
	if errors.Is(d.folder.Replica().View(func(*folder.Tree) {}), replica.ErrRemoved) {
		return replica.ErrRemoved
	}
	all, err := d.recover(ctx)
	defer closeAll(all)
	for i := 0; i < len(all) && err == nil; i++ {
		err = d.commit(ctx, all[i])
	}
	return err
}

func (d *leftover) commit(ctx context.Context, r *Recovered) error {
	opts := files.PutOptions{Attrs: r.Attrs, Base: &r.at.now, From: r.Lease, Ignored: r.Ignored}
	half, hasHalf := d.halfOf(ctx, r.at)
	if hasHalf && !r.beside {
		opts.Twin = &half.now
	}
	if r.beside {
		if there, _ := r.at.dir.Stat(ctx, r.at.name); hasBytes(&there, r.Content) && !r.overHalf { // An earlier start has saved it.
			return d.folder.Sync(context.WithoutCancel(ctx), replica.Saved, 0)
		}
		if !r.overHalf {
			opts.Base = &files.Entry{}
		}
		d.log.Warn("a file was being written when the device last stopped; what it held is beside it, with the time in the name")
	} else if hasBytes(&r.at.now, r.Content) && (files.Attrs{Mode: r.Attrs.Mode, Xattrs: r.Attrs.Xattrs}).Describe(&r.at.now.Meta) {
		d.dropHalf(ctx, r.at)
		return d.folder.Sync(context.WithoutCancel(ctx), replica.Saved, 0)
	}
	res, err := r.at.dir.CommitSomewhere(ctx, r.at.name, r.Content, r.key, opts)
	if err == nil {
		_, err = d.folder.Wait(context.WithoutCancel(ctx), res, replica.Saved, 0)
	}
	if err == nil && opts.Twin != nil && !res.Entry.Ignored {
		d.dropHalf(ctx, r.at)
	}
	return err
}
