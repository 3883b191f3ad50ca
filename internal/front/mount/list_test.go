package mount

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"lockbox/internal/rules/folder"
)

func (k kernel) names(dir uint64) (names []string) {
	var opened Opened
	k.expect(k.OpenDir(callOn(dir), &opened), nil)
	defer k.ReleaseDir(opened.Handle)
	k.expect(k.ReadDir(ListCall{Call: callOn(dir), Handle: opened.Handle}, func(e DirEntry) bool {
		names = append(names, e.Name)
		return true
	}), nil)
	return names[2:]
}

// keepListing lists the root until done is closed.
func (k kernel) keepListing(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		default:
			k.names(RootID)
		}
	}
}

// listerAwaitsStep reports whether keepListing is waiting for the replica's lock, to read the directory.
func listerAwaitsStep() bool {
	stacks := make([]byte, 4<<20)
	return slices.ContainsFunc(strings.Split(string(stacks[:runtime.Stack(stacks, true)]), "\n\n"), func(stack string) bool {
		return strings.Contains(stack, "LockFor") && strings.Contains(stack, "readInSteps") && strings.Contains(stack, "keepListing")
	})
}

func TestOtherRequestsAreAnsweredWhileADirectoryIsListed(t *testing.T) {
	k := newKernel(t)
	var lister sync.WaitGroup
	defer lister.Wait()
	done := make(chan struct{})
	defer close(done)
	lister.Go(func() { k.keepListing(done) })
	for caught := false; !caught; {
		k.expect(k.folder.Replica().View(func(*folder.Tree) {
			runtime.Gosched()
			caught = listerAwaitsStep()
			if caught && k.mu.TryLock() {
				k.mu.Unlock()
			} else if caught {
				t.Error("the listing holds the mount's lock")
			}
		}), nil)
	}
}

func TestAFileThatIsSavedDuringAListingIsListedOnce(t *testing.T) {
	k := newKernel(t)
	for i := range 200 {
		name := fmt.Sprint("file", i)
		var made Created
		k.expect(k.Create(OpenCall{Call: callOn(RootID), Flags: uint32(os.O_WRONLY), Mode: 0o600}, name, &made), nil)
		listed := make(chan []string)
		go func() { listed <- k.names(RootID) }()
		k.Release(made.Handle)
		if names := <-listed; len(names) != i+1 || !slices.Contains(names, name) {
			t.Fatalf("%d files are listed as %q", i+1, names)
		}
	}
}
