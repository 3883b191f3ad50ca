package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"lockbox/internal/base/table"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/format1"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// oldFolder is an attic, in memory.
type oldFolder struct {
	circle circle.ID
	tree   *folder.Tree
	marks  causal.Set
	// own has the versions that the device wrote itself, under whatever key.
	own causal.Set
	// lost has the versions that were durable, and of which no header is left.
	lost       causal.Set
	lostPlaces []folder.Cut // in format 1
	// borrowed has the content of the edits that were made here without all of it.
	borrowed map[content.Ref]bool
}

// readOldFolder returns nil if there is nothing to bring back. It needs no lock.
func readOldFolder(r *Replica, dir string, alone bool) (*oldFolder, error) {
	// What is left of it may lack the versions that replaced the rest.
	if partly, err := store.PartlyRemoved(r.cfg.Disk, dir); partly || err != nil {
		return nil, err
	}
	var log causal.Log
	var except sidecar.Exceptions
	forgotten := func(d causal.Dot) bool { return log.Dead().Has(d) && !except.Disputed.Has(d) }
	old := &oldFolder{borrowed: map[content.Ref]bool{}, tree: folder.NewTree(table.New(table.Config{}), folder.Hooks{Forgotten: forgotten})}
	old.tree.SetNow(r.cfg.Now().UnixNano())
	old.tree.ShowOrphans(true)
	defer old.tree.Settle()
	walker := r.stock.Walker(nil)
	if store.IsOldIndex(dir) {
		index, err := format1.Read(r.cfg.Disk, dir, r.cfg.KEM)
		if err != nil {
			return nil, err
		}
		if alone {
			index.StandInForLost()
		} else {
			old.lostPlaces = index.LostPlaces()
		}
		old.circle, old.marks = index.Circle, addUnstored(old.tree, index.Migrate(walker.Whole, true, r.cfg.Now().UnixNano()))
		return old, walker.Err
	}
	var found causal.Set
	err := store.EachSegment(r.cfg.Disk, dir, func(_ string, data []byte) error {
		c, err := shelf.Parse(0, data, r.cfg.KEM...)
		if err != nil || c.Table == nil {
			old.lost.AddAll(shelf.Marks(data))
			return err
		} else if old.circle != c.Table.Circle {
			old.circle = c.Table.Circle
			var list []*causal.Checkpoint
			if list, except, err = sidecar.ReadCheckpoints(r.cfg.Disk, dir, old.circle); err != nil {
				return err
			}
			for _, k := range list {
				log.Adopt(k)
			}
		}
		c.Unwrap()
		for _, it := range c.Items {
			v, had := &folder.Version{Header: it.Header.Header}, old.tree.Get(it.Header.Dot)
			if found.Add(v.Dot); !it.Envelope.IsStub() && it.Envelope.Open(it.Key, &v.Meta) != nil || it.Covered && !log.Covered().Has(v.Dot) {
				continue
			} else if had == nil || had.Kind == folder.Stub && old.tree.Waiting.Has(v.Dot) {
				if !it.Received {
					old.own.Add(v.Dot)
				}
				if it.Borrowed && !it.Received && v.Role == folder.Edit {
					old.borrowed[v.Content] = true
				}
				old.tree.Add(v, it.Proven || it.Firm || v.Role != folder.Edit || old.borrowed[v.Content] || walker.Whole(v.Content))
			}
		}
		for v := range old.tree.Each(c.Marks.Union(c.Firm).Intersect(old.tree.Waiting)) {
			old.tree.Show(v)
		}
		old.marks.AddAll(c.Marks)
		return nil
	})
	earlier, earlierErr := sidecar.ReadForfeits(r.cfg.Disk, dir)
	old.lost = old.lost.Union(old.marks).Union(earlier).Minus(found).Minus(log.Dead())
	return old, errors.Join(err, earlierErr, walker.Err)
}

// addUnstored shows a migration in a tree under made-up headers, and returns their dots.
func addUnstored(tree *folder.Tree, m *format1.Migration) (dots causal.Set) {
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
