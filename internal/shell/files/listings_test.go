package files_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

func withLargeDirectory(t *testing.T, size int) *node {
	n := start(t, nil)
	res := n.must(n.Import(t.Context(), func(yield func(files.Item, error) bool) {
		for i := 0; i < size && yield(files.Item{Path: fmt.Sprint("large/", i), Kind: folder.File, Body: strings.NewReader("")}, nil); i++ {
		}
	}))
	_, err := n.Wait(t.Context(), res, replica.Saved, 0)
	check(t, err)
	return n
}

func TestStalledWalksHoldABoundedNumberOfEntries(t *testing.T) {
	t.Parallel()
	const size, most = 4000, 140_000
	n := withLargeDirectory(t, size)
	var err error
	var walks sync.WaitGroup
	resume, outcome := make(chan struct{}), make(chan error, 1)
	for held := 0; err == nil && held <= most; held += size {
		walks.Go(func() {
			stall := sync.OnceFunc(func() { outcome <- nil; <-resume })
			if err := n.Walk(t.Context(), "large", false, func(files.Entry, files.Presence) error { stall(); return nil }); err != nil {
				outcome <- err
			}
		})
		err = <-outcome
	}
	if !errors.Is(err, files.ErrBusy) {
		t.Errorf("the last walk got %v", err)
	}
	ignore := func(files.Entry, files.Presence) error { return nil }
	if err := n.Walk(t.Context(), "", false, ignore); err != nil {
		t.Errorf("a small directory beside them: %v", err)
	}
	close(resume)
	walks.Wait()
	check(t, n.Walk(t.Context(), "", true, ignore))
}

func TestAWalkWaitsBehindThoseThatAreSlowButMove(t *testing.T) {
	t.Parallel()
	const size, fit = 4000, 32
	n := withLargeDirectory(t, size)
	var walks, holding sync.WaitGroup
	slow, cancel := context.WithCancel(t.Context())
	for range fit {
		holding.Add(1)
		walks.Go(func() {
			holds := sync.OnceFunc(holding.Done)
			defer holds()
			_ = n.Walk(t.Context(), "large", false, func(files.Entry, files.Presence) error {
				holds()
				time.Sleep(50 * time.Millisecond)
				return slow.Err()
			})
		})
	}
	holding.Wait()
	time.AfterFunc(7*time.Second, cancel) // longer than a walk waits for stalled ones
	err := n.Walk(t.Context(), "large", false, func(files.Entry, files.Presence) error { return nil })
	cancel()
	walks.Wait()
	check(t, err)
}
