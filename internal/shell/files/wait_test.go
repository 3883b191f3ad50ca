package files_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/shell/files"
)

func TestOtherSavesDoNotKeepAWaitAlive(t *testing.T) {
	n := start(t, nil)
	res := n.put("report", "x")
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for log := ""; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			log += "a line\n"
			_, _ = n.Put(ctx, "app.log", strings.NewReader(log), files.PutOptions{})
		}
	})
	if _, err := n.Wait(ctx, res, replica.Synced, time.Second); !errors.Is(err, files.ErrStalled) {
		t.Errorf("the wait for a save ended with %v", err)
	}
	if err := n.Sync(ctx, replica.Synced, time.Second); !errors.Is(err, files.ErrStalled) {
		t.Errorf("the wait for the folder ended with %v", err)
	}
}
