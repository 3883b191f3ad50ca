package replica

import (
	"encoding/binary"
	"math"
	"path"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/compact"
	"lockbox/internal/disk"
	"lockbox/internal/store"
)

// What peers have said they hold is saved, so that a restart with everyone
// offline still knows which files are safe. The file lists runs of records that
// have the same holders. Records never change place within a segment, and no
// number that the file names is used again, so an old file claims nothing new.
const (
	holdersDelay = 15 * time.Second
	holdersSoon  = time.Second
)

func holdersName(tenure [8]byte) string { return path.Join(store.IndexDir(tenure), "holders") }

// noteHolders has the holders saved before long.
func (r *Replica) noteHolders() { r.saveHoldersWithin(holdersDelay) }

// saveHoldersSoon is for when the saved file has become wrong or useless.
func (r *Replica) saveHoldersSoon() { r.saveHoldersWithin(holdersSoon) }

func (r *Replica) saveHoldersWithin(delay time.Duration) {
	if u, at := &r.upkeep, r.cfg.Now().Add(delay); u.holdersAt.IsZero() || at.Before(u.holdersAt) {
		u.holdersAt = at
		r.cfg.Wake(Upkeep)
	}
}

type holderRun struct {
	segment, first, last uint32 // offsets
	holders              mask
}

func (r *Replica) saveHolders() error {
	r.mu.Lock()
	if r.upkeep.holdersAt.IsZero() {
		r.mu.Unlock()
		return nil
	}
	r.upkeep.holdersAt = time.Time{}
	var runs []holderRun
	for e := range r.journal.all() {
		holders := e.holders
		if !e.durable {
			holders = 0
		}
		if n := len(runs) - 1; n >= 0 && runs[n].segment == e.loc.File && runs[n].holders == holders {
			runs[n].last = e.loc.Off
		} else {
			runs = append(runs, holderRun{e.loc.File, e.loc.Off, e.loc.Off, holders})
		}
	}
	record := store.AppendRecord(nil, store.KindHolders, func(b []byte) []byte {
		b = binary.AppendUvarint(b, uint64(len(r.peers.slots)))
		for _, id := range r.peers.slots {
			b = append(b, id[:]...)
		}
		for _, run := range runs {
			for _, n := range [...]uint64{uint64(run.segment), uint64(run.first), uint64(run.last), uint64(run.holders)} {
				b = binary.AppendUvarint(b, n)
			}
		}
		return b
	})
	r.mu.Unlock()
	return disk.WriteFile(r.cfg.Disk, holdersName(r.cfg.Tenure), record)
}

func (r *Replica) loadHolders() {
	data, _ := disk.ReadFile(r.cfg.Disk, holdersName(r.cfg.Tenure)) // without it, peers say again
	record, _ := store.ParseRecord(data)
	in := compact.NewReader(record.Payload)
	slots := make([]mask, in.UpTo(maxSlots))
	for i := range slots {
		slots[i] = r.peers.slot(circle.DeviceID(in.Fixed(len(circle.DeviceID{}))))
	}
	var s *segment
	var rest []*entry
	for in.More() {
		offset := func() uint32 { return uint32(in.UpTo(math.MaxUint32)) }
		run := holderRun{offset(), offset(), offset(), mask(in.Uvarint())}
		var holders mask
		for i, slot := range slots {
			if run.holders&(1<<i) != 0 {
				holders |= slot
			}
		}
		if s == nil || s.num != run.segment {
			r.store.Index.SkipPast(run.segment) // it may be gone
			if s, rest = r.journal.segment(run.segment), nil; s != nil {
				rest = s.entries
			}
		}
		for ; len(rest) > 0 && rest[0].loc.Off <= run.last; rest = rest[1:] {
			if e := rest[0]; e.loc.File == run.segment && e.loc.Off >= run.first {
				e.holders = holders
			}
		}
	}
}
