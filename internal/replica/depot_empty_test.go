package replica

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// A file in a unit is saved only with the unit's bulk content, and its header may be deposited before then.
func TestAnEmptyFileIsDepositedAfterItsHeader(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b := n[0], n[1]
	l := w.dial(a)
	a.mkdir(".git")
	a.mkdir(".git/objects")
	a.mkdir(".git/refs")
	a.put(".git/HEAD", []byte("ref: refs/heads/main\n"))
	w.run(maxShun)

	lease := a.Lease(lane.Bulk)
	defer lease.Release()
	ref, key, err := w.codec.Write(lease, bytes.NewReader(random(5000)))
	must.Get(0, err)
	a.stalled = true
	before, bulk := w.parcels(), folder.Write{Content: ref, Key: key}
	save := must.Get(a.Change(lane.Bulk, func(t *folder.Tree) ([]folder.Draft, error) { // As in a unit's copy, the parts of one change do not follow each other.
		p := t.At(folder.DirID{}).Plan(rand.Reader, w.now.UnixNano())
		err := errors.Join(p.Put(".git/index", bulk), p.Put(".git/packed-refs", folder.Write{}), p.Put(".git/config", bulk))
		return p.Drafts, err
	}))
	a.Do(CommitUrgent)
	w.run(time.Second)
	w.wantParcels(before + 1)
	a.wantLevel(save, Deposited, false)

	a.stalled = false
	w.run(maxShun)
	a.wantLevel(save, Deposited, true)

	w.visit(b)
	b.wantFile(".git/packed-refs", nil)
	w.run(2 * maxShun)
	w.wantParcels(0)
	l.hangUp()
}
