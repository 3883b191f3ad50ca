package device

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// A steadyWriter saves in each round of a leave, after all that the leave has flushed.
type steadyWriter struct {
	context.Context
	save func()
}

// Deadline is asked for as the members are.
func (w steadyWriter) Deadline() (time.Time, bool) {
	w.save()
	return w.Context.Deadline()
}

func TestLeaveEndsBesideASteadyWriter(t *testing.T) {
	c := newCircle(t, "a", "b")
	a, b := c[0], c[1]
	ctx, giveUp := context.WithCancel(b.ctx())
	defer giveUp()
	var saves atomic.Int32
	_, err := b.Owner().Leave(steadyWriter{ctx, func() {
		_, err := b.Replica().Change(lane.Urgent, func(tree *folder.Tree) ([]folder.Draft, error) {
			plan := tree.At(folder.DirID{}).Plan(rand.Reader, time.Now().UnixNano())
			err := plan.Put(fmt.Sprint("step", saves.Load()), folder.Write{})
			return plan.Drafts, err
		})
		if err == nil && saves.Add(1) == 12 {
			giveUp()
		}
	}})
	if err != nil || saves.Load() == 0 {
		t.Fatalf("after %d saves: %v", saves.Load(), err)
	}
	a.reads(fmt.Sprint("step", saves.Load()-1), "")
}

func TestLeaveStopsAWriterThatOutrunsTheLink(t *testing.T) {
	c := newCircle(t, "a", "b")
	a, b := c[0], c[1]
	must.Get(b.ChangeTransfers(TransferChange{UploadLimit: new(int64(100_000))}))
	b.put("first", "x", replica.Synced) // A new limit ends the connections.
	codec, saves := content.NewCodec([32]byte{1}, rand.Reader), 0
	lease := b.Replica().Lease(lane.Bulk)
	defer lease.Release()
	data := make([]byte, 16<<20) // The link would take minutes.
	_, _ = rand.Read(data)
	ref, _, err := codec.Write(lease, bytes.NewReader(data))
	save := func() error {
		_, err := b.Replica().Change(lane.Bulk, func(tree *folder.Tree) ([]folder.Draft, error) {
			plan := tree.At(folder.DirID{}).Plan(rand.Reader, time.Now().UnixNano())
			err := plan.Put("db", folder.Write{Content: ref})
			return plan.Drafts, err
		})
		return err
	}
	must.Get(0, errors.Join(err, save()))
	left, ctx := make(chan error, 1), b.ctx()
	go func() {
		_, err := b.Owner().Leave(ctx)
		left <- err
	}()
	for ; !errors.Is(save(), replica.ErrLeaving); saves++ {
		select {
		case err := <-left:
			t.Fatalf("after %d saves, none was refused: %v", saves, err)
		case <-time.After(100 * time.Millisecond):
		}
	}
	must.Get(b.ChangeTransfers(TransferChange{UploadLimit: new(int64(0))}))
	if err := <-left; err != nil {
		t.Fatal(err)
	}
	a.reads("db", string(data))
}
