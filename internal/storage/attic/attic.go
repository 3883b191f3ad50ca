// Package attic reads the indexes that a device no longer writes to: those of its earlier
// tenures, and its own of format 1. It changes nothing on the disk, and needs no lock.
package attic

import (
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/table"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
	"lockbox/internal/storage/format1"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// A Home is all that reading takes.
type Home struct {
	Disk disk.FS
	// KEM has the device's keys, newest first.
	KEM   []hpke.PrivateKey
	Stock *fetch.Stock
	// Now is in Unix nanoseconds.
	Now int64
	// Alone says that there is no member to supply what is lost.
	Alone bool
}

// A Folder is an earlier tenure's index, in memory.
type Folder struct {
	Circle circle.ID
	Tree   *folder.Tree
	Marks  causal.Set
	// Own has the versions that the device wrote itself, under whatever key.
	Own causal.Set
	// lost has the versions that were durable, and of which no header is left.
	lost       causal.Set
	lostPlaces []folder.Cut // in format 1
	// Borrowed has the content of the edits that were made here without all of it.
	Borrowed map[content.Ref]bool
}

// Read returns nil if there is nothing to bring back.
func (h Home) Read(dir string) (*Folder, error) {
	// What is left of it may lack the versions that replaced the rest.
	if partly, err := store.PartlyRemoved(h.Disk, dir); partly || err != nil {
		return nil, err
	}
	var log causal.Log
	var except sidecar.Exceptions
	forgotten := func(d causal.Dot) bool { return log.Dead().Has(d) && !except.Disputed.Has(d) }
	old := &Folder{Borrowed: map[content.Ref]bool{}, Tree: folder.NewTree(table.New(table.Config{}), folder.Hooks{Forgotten: forgotten})}
	old.Tree.SetNow(h.Now)
	old.Tree.ShowOrphans(true)
	defer old.Tree.Settle()
	walker := h.Stock.Walker(nil)
	if store.IsOldIndex(dir) {
		index, err := format1.Read(h.Disk, dir, h.KEM)
		if err != nil {
			return nil, err
		}
		if h.Alone {
			index.StandInForLost()
		} else {
			old.lostPlaces = index.LostPlaces()
		}
		old.Circle, old.Marks = index.Circle, Show(old.Tree, index.Migrate(walker.Whole, true, h.Now))
		return old, walker.Err
	}
	var found causal.Set
	err := store.EachSegment(h.Disk, dir, func(_ string, data []byte) error {
		c, err := shelf.Parse(0, data, h.KEM...)
		if err != nil || c.Table == nil {
			old.lost.AddAll(shelf.Marks(data))
			return err
		} else if old.Circle != c.Table.Circle {
			old.Circle = c.Table.Circle
			var list []*causal.Checkpoint
			if list, except, err = sidecar.ReadCheckpoints(h.Disk, dir, old.Circle); err != nil {
				return err
			}
			for _, k := range list {
				log.Adopt(k)
			}
		}
		c.Unwrap()
		for _, it := range c.Items {
			v, had := &folder.Version{Header: it.Header.Header}, old.Tree.Get(it.Header.Dot)
			if found.Add(v.Dot); !it.Envelope.IsStub() && it.Envelope.Open(it.Key, &v.Meta) != nil || it.Covered && !log.Covered().Has(v.Dot) {
				continue
			} else if had == nil || had.Kind == folder.Stub && old.Tree.Waiting.Has(v.Dot) {
				if !it.Received {
					old.Own.Add(v.Dot)
				}
				if it.Borrowed && !it.Received && v.Role == folder.Edit {
					old.Borrowed[v.Content] = true
				}
				old.Tree.Add(v, it.Proven || it.Firm || v.Role != folder.Edit || old.Borrowed[v.Content] || walker.Whole(v.Content))
			}
		}
		for v := range old.Tree.Each(c.Marks.Union(c.Firm).Intersect(old.Tree.Waiting)) {
			old.Tree.Show(v)
		}
		old.Marks.AddAll(c.Marks)
		return nil
	})
	earlier, earlierErr := sidecar.ReadForfeits(h.Disk, dir)
	old.lost = old.lost.Union(old.Marks).Union(earlier).Minus(found).Minus(log.Dead())
	return old, errors.Join(err, earlierErr, walker.Err)
}

// Show shows a migration in a tree under made-up headers, and returns their dots.
func Show(tree *folder.Tree, m *format1.Migration) (dots causal.Set) {
	i := 0
	for _, drafts := range []iter.Seq[folder.Draft]{m.Current(), slices.Values(folder.CutDrafts(m.Cuts())), m.History()} {
		for d := range drafts {
			if tree.Repeats(&d.Meta) {
				continue
			}
			v := &folder.Version{Meta: d.Meta}
			binary.BigEndian.PutUint32(v.Chain[:], uint32(1+i/causal.MaxSeq))
			v.Seq, i = uint32(1+i%causal.MaxSeq), i+1
			v.ID = sha256.Sum256(folder.AppendMeta(nil, &d.Meta))
			tree.Add(v, true)
			dots.Add(v.Dot)
		}
	}
	return dots
}

// Lost returns the versions that were durable, and of which only the marks are left. Those of
// format 1 get made-up dots, unless the tree of the given circle has had them.
func (old *Folder) Lost(id circle.ID, tree *folder.Tree) causal.Set {
	dots := slices.Clone(old.lost)
	for _, c := range old.lostPlaces {
		if old.Circle != id || !tree.HasHad(c) {
			dots.Add(causal.Dot{Chain: causal.ChainID(c.Line[4:]), Seq: 1})
		}
	}
	return dots
}
