package replica

import (
	"crypto/rand"
	"testing"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/withhold"
)

// A rewrite writes a file anew through an editor, as the mount does.
type rewrite struct {
	n      *node
	path   string
	base   causal.Dot
	lease  *Lease
	editor *content.Editor
	data   []byte
}

func (n *node) beginRewrite(path string) *rewrite {
	r := &rewrite{n: n, path: path, base: n.put(path, []byte("old")).Versions[0].Dot, lease: n.Lease(lane.Urgent)}
	n.w.settle()
	r.editor = n.w.codec.NewEditor(r.lease, content.Ref{})
	r.lease.SendAhead(r.base)
	n.w.t.Cleanup(r.lease.Release)
	return r
}

// write returns once the bytes are in the store.
func (r *rewrite) write(size int) {
	more := random(size)
	must.Get(r.editor.WriteAt(more, int64(len(r.data))))
	must.Get(r.editor.Snapshot())
	r.data = append(r.data, more...)
}

func (r *rewrite) save() *Receipt {
	ref, key, err := r.editor.Commit()
	if err != nil {
		r.n.w.t.Fatal(err)
	}
	defer r.lease.EndAhead(ref)()
	return must.Get(r.n.Change(lane.Urgent, func(t *folder.Tree) ([]folder.Draft, error) {
		plan := t.At(folder.DirID{}).Plan(rand.Reader, r.n.w.now.UnixNano())
		err := plan.Put(r.path, folder.Write{Content: ref, Key: key})
		return plan.Drafts, err
	}))
}

func TestARewriteLeavesWhileItIsWrittenAndOnlyOnce(t *testing.T) {
	w, nodes := newWorld(t, "a", "b", "c")
	a, b, c := nodes[0], nodes[1], nodes[2]
	toB, toC, r := w.between(a, b), w.between(a, c), a.beginRewrite("film")
	r.write(16 << 20)
	if w.settle(); toB.bytes+toC.bytes < 12<<20 {
		t.Errorf("only %d bytes left during the write", toB.bytes+toC.bytes)
	}
	b.wantFile("film", []byte("old"))
	r.write(16 << 20) // These are still queued at the save.
	receipt := r.save()
	w.settle()
	a.wantLevel(receipt, Synced, true)
	b.wantFile("film", r.data)
	c.wantFile("film", r.data)
	if sent := toB.bytes + toC.bytes; sent > len(r.data)+len(r.data)/36 { // Padding takes up to a fortieth.
		t.Errorf("%d bytes were sent for a file of %d", sent, len(r.data))
	}
}

func TestARewriteStopsLeaving(t *testing.T) {
	for when, stop := range map[string]func(*rewrite){
		"its writer goes back":  func(r *rewrite) { r.lease.PauseAhead() },
		"its file has changed":  func(r *rewrite) { r.n.put(r.path, []byte("other")) },
		"its file is withheld":  func(r *rewrite) { r.n.mu.Do(func() { r.n.withheld.Add(withhold.Apart, 0, causal.SetOf(r.base), nil) }) },
		"its link is metered":   func(r *rewrite) { r.n.mu.Do(func() { r.n.meter.on = true }) },
		"its lease is released": func(r *rewrite) { r.write(8 << 20); r.lease.Release() },
	} {
		t.Run(when, func(t *testing.T) {
			w, nodes := newWorld(t, "a", "b")
			p, r := w.between(nodes[0], nodes[1]), nodes[0].beginRewrite("film")
			before := p.bytes
			stop(r)
			r.write(8 << 20)
			if w.settle(); p.bytes-before > content.MaxChunk/4 {
				t.Errorf("%d bytes have left", p.bytes-before)
			}
		})
	}
}

func TestEvictionEndsARewritesStreamToTheEvicted(t *testing.T) {
	w, nodes := newWorld(t, "a", "b", "lost")
	a, b, lost := nodes[0], nodes[1], nodes[2]
	p, r := w.between(a, lost), a.beginRewrite("film")
	before := p.bytes
	r.write(8 << 20)
	a.evict(lost)
	r.write(8 << 20)
	r.save()
	w.settle()
	b.wantFile("film", r.data)
	if sent := p.bytes - before; sent > content.MaxChunk/4 {
		t.Errorf("%d bytes passed after the eviction", sent)
	}
}
