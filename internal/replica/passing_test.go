package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/test/bubble"
)

// behindACache returns a laptop that is off, while a cache has the headers of some files that two others hold.
func behindACache(t *testing.T) (w *world, cache, laptop *node, files map[string][]byte) {
	w, n := newWorld(t, "a", "b", "cache", "laptop")
	cache, laptop, files = n[2], n[3], map[string][]byte{}
	cache.restart(func() { cache.cfg.CacheSize = 1 << 20 })
	w.connectAll()
	w.isolate(laptop)
	w.isolate(cache)
	for i, size := range []int{3 << 20, 900_000, 2 << 20, 100_000, 900_000, 900_000} {
		name := fmt.Sprint(i)
		files[name] = random(size)
		n[0].put(name, files[name])
	}
	w.run(time.Second)
	w.connect(cache, n[0])
	w.connect(cache, n[1])
	w.run(10 * time.Second)
	if len(cache.cache.parked) == 0 {
		t.Fatal("the cache has every file")
	}
	return w, cache, laptop, files
}

func TestACachePassesOnWhatItDoesNotKeep(t *testing.T) {
	w, cache, laptop, files := behindACache(t)
	w.connect(cache, laptop)
	for range 40 {
		if w.run(time.Second); cache.peers.passing().Len() > 2 {
			t.Fatalf("the cache holds %v at once", cache.peers.passing())
		}
	}
	for name, data := range files {
		laptop.wantFile(name, data)
	}
	if held := cache.book.Content.Intersect(cache.archive.tree.Files).Len(); held > 2 {
		t.Errorf("the cache has kept %d files", held)
	}
}

func TestACacheFetchesNothingForAMemberThatReachesAHolder(t *testing.T) {
	w, cache, laptop, _ := behindACache(t)
	w.connect(cache, laptop)
	w.run(time.Second)
	w.connect(w.nodes[0], laptop).urgentOnly = true
	for range 10 {
		if w.run(time.Second); len(cache.peers.passing()) > 0 {
			t.Fatalf("the cache fetches %v", cache.peers.passing())
		}
	}
}

// beginRead reads the start of a file as a client does. The channel gets the outcome.
func (n *node) beginRead(path string, want []byte) <-chan error {
	var e folder.Entry
	lease, done := n.Lease(lane.Urgent).Until(n.w.t.Context()), make(chan error, 1)
	must.Get(0, n.View(func(t *folder.Tree) {
		e = must.Get(t.At(folder.DirID{}).Lookup(path))
		lease.PinEntry(&e)
	}))
	go func() {
		defer lease.Release()
		reader := content.NewReader(lease, e.Content)
		defer reader.Close()
		reader.Frugal = true
		got, err := io.ReadAll(io.NewSectionReader(reader, 0, int64(len(want))))
		if err == nil && !bytes.Equal(got, want) {
			err = errors.New("wrong bytes")
		}
		done <- err
	}()
	return done
}

func TestAReadThatOvertakesACacheWaitsAWhile(t *testing.T) {
	for _, want := range []error{nil, ErrNotHere} {
		bubble.Test(t, func(t *testing.T) {
			w, cache, laptop, files := behindACache(t)
			ends := func(read <-chan error, within time.Duration) bool {
				for ; within > 0 && len(read) == 0; within -= passingGap {
					synctest.Wait()
					w.now = w.now.Add(passingGap)
					w.settle()
					synctest.Wait()
				}
				return len(read) > 0
			}
			ends(cache.beginRead("0", files["0"][:1]), time.Minute)
			w.isolate(cache)
			w.connect(cache, laptop)
			w.run(10 * time.Second)
			read := laptop.beginRead("0", files["0"])
			if ends(read, 3*passingGap) { // The cache will need strandedDelay of the rest.
				t.Fatalf("the read broke off at once: %v", <-read)
			}
			if want == nil {
				w.connect(cache, w.nodes[0])
			}
			if !ends(read, time.Minute) {
				t.Fatal("the read does not end")
			}
			if err := <-read; !errors.Is(err, want) {
				t.Errorf("the read gave %v, want %v", err, want)
			}
		})
	}
}
