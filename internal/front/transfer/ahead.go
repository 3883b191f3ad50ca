package transfer

import (
	"errors"
	"runtime"
	"sync"
)

func workers() int { return min(max(runtime.GOMAXPROCS(0), 4), 8) }

var errStopped = errors.New("the tree's consumer has stopped")

// A walker passes a tree's directories to now, in order, and has the other
// items made in parallel by passing them to later. It stops at their errors.
type walker func(now func(*Item) error, later func(func() *Item) error) error

func readAhead(walk walker) Tree {
	return func(yield func(*Item, error) bool) {
		var (
			jobs    = make(chan func() *Item, 256)
			items   = make(chan *Item, 64)
			stop    = make(chan struct{})
			running sync.WaitGroup
			walkErr error
		)
		running.Go(func() {
			defer close(jobs)
			walkErr = walk(sender(items, stop), sender(jobs, stop))
		})
		for range workers() {
			running.Go(func() {
				send := sender(items, stop)
				for job := range jobs {
					if send(job()) != nil {
						return
					}
				}
			})
		}
		go func() {
			running.Wait()
			close(items)
		}()
		defer running.Wait()
		defer close(stop)
		for it := range items {
			if !yield(it, nil) {
				return
			}
		}
		if walkErr != nil {
			yield(nil, walkErr)
		}
	}
}

func sender[T any](to chan<- T, stop <-chan struct{}) func(T) error {
	return func(value T) error {
		select {
		case to <- value:
			return nil
		case <-stop:
			return errStopped
		}
	}
}

// readInStep makes each item only when it is asked for.
func readInStep(walk walker) Tree {
	return func(yield func(*Item, error) bool) {
		now := func(it *Item) error {
			if !yield(it, nil) {
				return errStopped
			}
			return nil
		}
		if err := walk(now, func(job func() *Item) error { return now(job()) }); err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}
