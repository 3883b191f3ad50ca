package device

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/news"
)

const (
	// surveyStep is how many versions a survey reads in one hold of the replica's lock.
	surveyStep = 128
	// surveyPatience bounds the wait for a list of conflicts, should the device begin to catch up.
	surveyPatience = 5 * time.Second
)

// A view is the versions that the folder showed, and those of them that gave a file its bytes.
type view struct{ Shown, Files news.Dots }

// A surveyor gathers what package news looks at. It compares sets of versions, and reads
// only those that differ, so a save does nothing for it.
type surveyor struct {
	d   *Device
	key []byte
	// conflicts is as of the last look, when the tree had counted so many changes to them.
	conflicts   []uint64
	copyChanges uint64
}

func evicted(log *circle.Log) (ids []circle.DeviceID) {
	for _, dev := range log.Machines() {
		if dev.State == circle.Evicted {
			ids = append(ids, dev.ID)
		}
	}
	return ids
}

// folder says what has happened since a view, and brings that up to date. It returns nil
// if the device cannot say yet.
func (s *surveyor) folder(last *view) *news.Folder {
	d := s.d
	if d.replica.Standing().State != circle.Member.String() {
		return nil
	}
	f := &news.Folder{Joined: d.Log().Joined(d.id), InTouch: len(d.Online()) > 0, Waiting: d.Waiting()}
	var files causal.Set
	var copies int
	var copyChanges uint64
	if d.replica.ViewFor(lane.Bulk, func(t *folder.Tree) {
		f.Shown, files, f.Lone = slices.Clone(t.Shown), slices.Clone(t.Files), d.replica.Lone()
		_, copies = t.Count()
		copyChanges = t.CopyChanges()
	}) != nil {
		return nil
	}
	had, showed := causal.Set(last.Files), causal.Set(last.Shown)
	if copies == 0 {
		s.conflicts = nil
	} else if copies != len(s.conflicts) || copyChanges != s.copyChanges {
		if s.listConflicts() != nil {
			return nil
		}
		s.copyChanges = copyChanges
	}
	moving := func(t *folder.Tree, dot causal.Dot) (folder.Alteration, bool) { return t.Moving(dot, had) }
	if s.addChanges(f, had.Minus(f.Shown), (*folder.Tree).Ending) != nil || s.addChanges(f, f.Shown.Minus(showed).Minus(files), moving) != nil {
		return nil
	}
	f.Conflicts, *last = s.conflicts, view{news.Dots(f.Shown), news.Dots(files)}
	return f
}

// Waiting returns the work that is neither synced nor deposited.
func (d *Device) Waiting() news.Waiting {
	if len(d.Log().Members()) <= 1 {
		return news.Waiting{}
	}
	s, waiting, depots := d.replica.Exposure()
	changes := s.UnsyncedChanges - s.DepositedChanges - s.ArrivingChanges
	return news.Waiting{Changes: changes, Since: waiting.Since, CutOff: depots == 0 && len(d.Online()) == 0}
}

func (s *surveyor) addChanges(f *news.Folder, dots causal.Set, describe func(*folder.Tree, causal.Dot) (folder.Alteration, bool)) error {
	for some := range slices.Chunk(slices.Collect(dots.All()), surveyStep) {
		found := map[causal.Dot]folder.Alteration{}
		if err := s.d.replica.ViewFor(lane.Bulk, func(t *folder.Tree) {
			for _, dot := range some {
				if a, ok := describe(t, dot); ok && a.By != s.d.id {
					found[dot] = a
				}
			}
		}); err != nil {
			return err
		}
		for dot, a := range found {
			if a.Name == (folder.Link{}) {
				a.Name.Name = fmt.Sprint(dot)
			}
			f.Changes = append(f.Changes, news.Change{Device: a.By, Time: time.Unix(0, a.Time), File: s.digest(a.Name)})
		}
		if err := s.d.ctx.Err(); err != nil && len(some) == surveyStep { // The next run does it, and a lock does not wait.
			return err
		}
	}
	return nil
}

func (s *surveyor) listConflicts() error {
	ctx, cancel := context.WithTimeout(s.d.ctx, surveyPatience)
	defer cancel()
	copies, err := s.d.files.Conflicts(ctx)
	s.conflicts = make([]uint64, len(copies))
	for i := range copies {
		s.conflicts[i] = s.digest(folder.Link{Parent: copies[i].Parent, Name: copies[i].Name})
	}
	slices.Sort(s.conflicts)
	return err
}

// digest is keyed, since it is stored in the clear.
func (s *surveyor) digest(l folder.Link) uint64 {
	mac := hmac.New(sha256.New, s.key)
	mac.Write(append(l.Parent[:], l.Name...))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

func (s *surveyor) view() (v view) {
	_ = s.d.replica.View(func(t *folder.Tree) { // One that has stopped shows nothing.
		v = view{news.Dots(slices.Clone(t.Shown)), news.Dots(slices.Clone(t.Files))}
	})
	return v
}
