package replica

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

func TestWrapsAreBlankedWhenNoRewrapFits(t *testing.T) {
	w, n := newWorld(t, "a", "b", "evicted")
	a, evicted, taken := n[0], n[2], false
	save := a.write("e0", "f0").Versions[0]
	a.hook(func(call, name string) error {
		if taken && call == "create" && (strings.HasSuffix(name, "next.tmp") || name == "store/reserve.tmp") {
			return syscall.ENOSPC // Another program takes whatever the reserve gives up.
		}
		return nil
	})
	wraps := must.Get(a.Inspect(save)).Wraps
	onDisk := func(wrap []byte) bool {
		return slices.ContainsFunc(a.storeFiles("index-*/*.seg"), func(name string) bool {
			data := must.Get(os.ReadFile(name))
			return bytes.Contains(data, wrap[12:20]) || bytes.Contains(data, wrap[36:44]) // the ends of the sealed key
		})
	}
	taken = true
	a.evict(evicted)
	for range 2 {
		w.run(5 * time.Second)
		a.wantFile("f", []byte("f0"))
		if onDisk(wraps[evicted.self]) || !onDisk(wraps[n[1].self]) || a.Status().StaleEnvelopes > 0 {
			t.Fatalf("the evicted device's wrap is left: %t; %d are stale", onDisk(wraps[evicted.self]), a.Status().StaleEnvelopes)
		} else if slices.Contains(must.Get(a.Inspect(save)).Recipients, evicted.self) {
			t.Error("it is still called a recipient")
		}
		a.restart(a.dropIndex)
	}
	taken = false
	w.run(time.Minute)
	a.wantWrappedForMembers()
	a.wantVerifyToPass()
}

func TestFullDiskListsOnlyDirectoriesThatMembersConfirm(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	a.put("changed/f", []byte("text"))
	a.put("same/f", []byte("text"))
	w.run(time.Second)
	*a.fillable() = true
	b.put("changed/new", []byte("text"))
	w.meet(a, b)
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	for path, want := range map[string]error{"": nil, "same": nil, "changed": ErrStarved} {
		_ = a.ReadyAt(impatient, folder.DirID{}, path, folder.Entries) // This asks.
		w.settle()
		if err := a.ReadyAt(impatient, folder.DirID{}, path, folder.Entries); !errors.Is(err, want) {
			t.Errorf("listing %q meets %v", path, err)
		}
	}
}
