package device

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/lane"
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
