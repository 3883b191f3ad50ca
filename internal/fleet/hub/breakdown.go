package hub

import (
	"context"
	"fmt"
)

// A breakdown carries the first failure that the hub cannot run with.
type breakdown chan error

func (b breakdown) note(err error) {
	select {
	case b <- fmt.Errorf("the disk has failed: %w", err):
	default:
	}
}

func (b breakdown) await(ctx context.Context) error {
	select {
	case err := <-b:
		return err
	case <-ctx.Done():
		return nil
	}
}
