package replica

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

func numbered(i int) (id [16]byte) {
	binary.BigEndian.PutUint32(id[1:], uint32(i))
	id[0] = 1
	return id
}

func floodFile(id int, parent folder.DirID, name string, size int) folder.Meta {
	return folder.Meta{Kind: folder.File, File: numbered(id), Parent: parent, Name: name, Content: content.Ref{Size: int64(1 + size)}}
}

func floodDir(id int, parent folder.DirID, name string) folder.Meta {
	return folder.Meta{Kind: folder.Dir, Dir: numbered(id), Parent: parent, Name: name}
}

// nested returns the i'th of a chain of directories.
func nested(i int) folder.Meta {
	if i == 0 {
		return floodDir(0, folder.DirID{}, "d")
	}
	return floodDir(i, numbered(i-1), "d")
}

// floods has the i'th of n versions of each kind. None replaces another.
var floods = map[string]func(i, n int) folder.Meta{
	"files of one name":    func(i, _ int) folder.Meta { return floodFile(i, folder.DirID{}, "crowded", i) },
	"versions of one file": func(i, _ int) folder.Meta { return floodFile(0, folder.DirID{}, "crowded", i) },
	"echoes of one version": func(i, _ int) folder.Meta {
		m := floodFile(0, folder.DirID{}, "crowded", i)
		m.SetOrigin(&folder.Origin{Echoes: causal.Ref{Dot: causal.Dot{Seq: 1}}})
		return m
	},
	"carriers of one version": func(i, _ int) folder.Meta {
		m := floodFile(0, folder.DirID{}, "crowded", i)
		m.SetOrigin(&folder.Origin{Place: folder.Cut{N: 1}, Went: int64(i % 2)})
		return m
	},
	"versions of one directory": func(i, _ int) folder.Meta { return floodDir(0, folder.DirID{}, fmt.Sprint(i)) },
	"directories of one name": func(i, _ int) folder.Meta {
		if i%2 == 0 {
			return floodDir(i, folder.DirID{}, "crowded")
		}
		return floodFile(i, numbered(i-1), fmt.Sprint(i), i)
	},
	"deep directories": func(i, _ int) folder.Meta {
		if i == 0 { // With a twin at its top, each is looked for from there.
			return floodDir(-1, folder.DirID{}, "d")
		}
		return nested((i - 1) ^ 1)
	},
	"moves of deep directories": func(i, n int) folder.Meta {
		if i < n/2 {
			return nested(i)
		}
		m := nested(i - n/2) // Each goes inside the deepest, which closes a cycle.
		m.Parent, m.Moves = numbered(n/2-1), 1
		return m
	},
	"merges of a large directory": func(i, n int) folder.Meta {
		if i == 0 {
			return floodDir(0, folder.DirID{}, "large")
		} else if i < n/2 {
			return floodFile(i, numbered(0), fmt.Sprint(i), i)
		} else if i%2 == 0 {
			return floodFile(i, numbered(i+1), "f", i)
		}
		return floodDir(i, folder.DirID{}, "large")
	},
}

// flood signs n versions on full chains, and returns a function that sends them.
func (n *node) flood(to *node, count int, nth func(i, n int) folder.Meta) (send func(between func())) {
	var frames []func([]byte) []byte
	var last causal.Signed
	for from := 0; from < count; from += maxItems {
		versions := make([]forgery, min(maxItems, count-from))
		for i := range versions {
			versions[i].Meta, versions[i].Time = nth(from+i, count), n.w.now.UnixNano()
		}
		frames = append(frames, n.forgedAfter(&last, protocol.Notes{}, versions...))
	}
	return func(between func()) {
		for _, fill := range frames {
			must.Get(0, n.say(to, fill))
			between()
		}
	}
}

func TestFloodsArePutOffAndThenUndone(t *testing.T) {
	t.Parallel()
	const count = folder.MaxCrowd + 2*step
	for kind, files := range map[string]int{"files of one name": count, "versions of one file": count, "directories of one name": count / 2} {
		t.Run(kind, func(t *testing.T) {
			w, a, b, thief, theft := robbed(t, "f0")
			thief.flood(a, count, floods[kind])(func() {})
			if a.archive.tree.Settled() {
				t.Error("nothing was put off")
			}
			a.evict(thief)
			w.stepUntil(func() bool { return a.Status().Files == 1+files && b.Status().Files == 1+files })
			if b.undo(thief, theft); !slices.Equal(b.texts(), []string{"f0"}) {
				t.Error("the undo does not show at once")
			}
			w.stepUntil(func() bool { return a.Status().Files == 1 })
			w.wantEverywhere([]*node{a, b}, "f0")
		})
	}
}

// BenchmarkFloods should give much the same time a version for each count. The device's
// clock keeps up with the real one, so it settles its tree as often as it would in use.
func BenchmarkFloods(b *testing.B) {
	for _, kind := range slices.Sorted(maps.Keys(floods)) {
		for _, count := range []int{2000, 8000, 32000} {
			b.Run(fmt.Sprint(kind, "/", count), func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					w, n := newWorld(b, "a", "thief")
					a := n[0]
					w.isolate(n[1])
					a.Watch(func(folder.DirID, string) {})
					send := n[1].flood(a, count, floods[kind])
					b.StartTimer()
					last := time.Now()
					send(func() {
						w.now, last = w.now.Add(time.Since(last)), time.Now()
						a.Do(Reconcile)
						a.Do(Snapshot)
					})
					must.Get(0, a.snapshots.save(false))
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/version")
			})
		}
	}
}
