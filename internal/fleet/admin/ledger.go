package admin

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const (
	ledgerDir       = "ledger"
	acceptedSuffix  = ".accepted"
	inheritedSuffix = ".inherited"
	writesAtOnce    = 256 // each takes a thread and a descriptor
	// copyAge is how many years older than its record the entry of another serving admin's eviction is made to look.
	copyAge = 20
)

// A ledger keeps each record that the admin has signed, and each eviction that they
// have seen, in a file with the whole log, so that even an empty hub can take it. Files never
// change, and their names say what they hold, so processes need no lock and
// comparing with a hub reads none of them.
type ledger struct {
	fsys         disk.Dir
	admin        org.Key
	damaged      *sync.Map // from wire.Ref to error, for the entries that a hub needed and could not be given
	undelivered  *sync.Map // has the wire.Ref of each entry that is on its way to a hub, or that one has put off
	seenAccepted *sync.Map // has that of each eviction, whoever's, that this process has found on enough hubs
	index        *ledgerIndex
	writes       chan struct{}
	receipted    bool // hubs ask for receipts
	ownOnly      bool // hubs would count others' evictions against this key, so it keeps no copies
}

func newLedger(home disk.Dir, admin org.Key) ledger {
	return ledger{fsys: home, admin: admin, damaged: new(sync.Map), undelivered: new(sync.Map), seenAccepted: new(sync.Map), index: newLedgerIndex(string(home)), writes: make(chan struct{}, writesAtOnce)}
}

// damage describes the damaged entries of the circles that some test selects, or is nil.
func (l ledger) damage(of func(circle.ID) bool) (all error) {
	for ref, err := range l.damaged.Range {
		if ref := ref.(wire.Ref); of(ref.Circle) {
			all = errors.Join(all, fmt.Errorf("%s is damaged, and a hub lacks its record: once another admin or a device has brought that back, remove the file: %w", entryName(ref), err.(error)))
		}
	}
	return all
}

func entryName(ref wire.Ref) string {
	return fmt.Sprintf("%s/%v-%v", ledgerDir, ref.Circle, ref.Record)
}

func (l ledger) add(log *circle.Log, record circle.RecordID) error {
	ref := wire.Ref{Circle: log.ID(), Record: record}
	return l.write(entryName(ref), log.Marshal(), ref)
}

func (l ledger) write(name string, data []byte, added ...wire.Ref) error {
	return l.index.change(func() error {
		l.writes <- struct{}{}
		defer func() { <-l.writes }()
		// Two processes may sign the same record in the same second.
		return disk.WriteFileVia(l.fsys, ledgerDir+"/"+rand.Text(), name, data)
	}, added...)
}

func (l ledger) has(ref wire.Ref) bool {
	_, err := os.Stat(filepath.Join(string(l.fsys), entryName(ref)))
	return err == nil
}

// keep adds entries until they hold all of a log's evictions. Whoever signed one may be
// revoked, or away when the hubs need it back.
func (l ledger) keep(log *circle.Log, isAdmin func(*org.Cert) bool) error {
	for kept := []circle.RecordID{}; ; {
		rest := slices.DeleteFunc(log.Revocations(kept), func(r *circle.Record) bool { return r.Kind != circle.Evict })
		if len(rest) == 0 || l.ownOnly {
			return nil
		}
		last := rest[len(rest)-1] // Its entry covers all in its past.
		kept = append(kept, last.ID)
		path := filepath.Join(string(l.fsys), entryName(wire.Ref{Circle: log.ID(), Record: last.ID}))
		t := l.stamp(last.Time, rest, isAdmin)
		if info, err := os.Stat(path); err != nil {
			if err := l.add(log, last.ID); err != nil {
				return fmt.Errorf("write the ledger: %w", err)
			}
		} else if !t.After(info.ModTime()) { // It is later if a signer has been revoked since.
			continue
		}
		_ = os.Chtimes(path, time.Time{}, t) // It is only for newestFirst.
	}
}

// stamp returns the file time for a copy of some evictions, of which the last was signed at some time.
// Hubs ration what one admin sends, so those that another admin can bring back go behind this admin's own and a revoked admin's.
func (l ledger) stamp(signed int64, evictions []*circle.Record, isAdmin func(*org.Cert) bool) time.Time {
	t := time.Unix(min(max(signed, 0), time.Now().Unix()), 0)
	if slices.ContainsFunc(evictions, func(r *circle.Record) bool { return r.Cert != nil && (r.Cert.Key == l.admin || !isAdmin(r.Cert)) }) {
		return t
	}
	return t.AddDate(-copyAge, 0, 0)
}

// markAccepted remembers that enough hubs stored a record, for when they are
// out of reach. Without the mark the record merely looks pending then.
func (l ledger) markAccepted(ref wire.Ref) {
	_ = l.index.change(func() error {
		return os.WriteFile(filepath.Join(string(l.fsys), entryName(ref)+acceptedSuffix), nil, 0o600)
	})
}

func (l ledger) wasAccepted(ref wire.Ref) bool {
	_, err := disk.ReadFile(l.fsys, entryName(ref)+acceptedSuffix)
	return err == nil
}

// markInherited remembers that the ledger has a revoked admin's evictions.
func (l ledger) markInherited(admin org.Key) error {
	return l.write(ledgerDir+"/"+admin.String()+inheritedSuffix, nil)
}

func (l ledger) inherited(admin org.Key) bool {
	_, err := disk.ReadFile(l.fsys, ledgerDir+"/"+admin.String()+inheritedSuffix)
	return err == nil
}

// newestFirst sorts entries so that those which members may not have seen do
// not wait behind years of others. Those that only this ledger may have come first: see stamp.
func (l ledger) newestFirst(refs []wire.Ref) []wire.Ref {
	written := make(map[wire.Ref]time.Time, len(refs))
	for _, ref := range refs {
		if info, err := os.Stat(filepath.Join(string(l.fsys), entryName(ref))); err == nil { // Reading reports the error.
			written[ref] = info.ModTime()
		}
	}
	slices.SortFunc(refs, func(a, b wire.Ref) int { return written[b].Compare(written[a]) })
	return refs
}

func (l ledger) load(ref wire.Ref) (*circle.Log, error) {
	data, err := disk.ReadFile(l.fsys, entryName(ref))
	if err != nil {
		return nil, err
	}
	return circle.Load(data)
}

func (l ledger) read(ref wire.Ref) (dossier.Update, error) {
	log, err := l.load(ref)
	if err != nil {
		return dossier.Update{}, err
	}
	return dossier.Update{Circle: log.ID(), Records: log.Since(nil)}, nil
}
