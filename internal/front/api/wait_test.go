package api_test

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/front/api"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/files"
	"lockbox/internal/storage/identity"
)

// slowDisk finishes no sync while it is held.
type slowDisk struct {
	disk.Dir
	held sync.RWMutex
}

func (d *slowDisk) Sync(files ...disk.File) error {
	d.held.RLock()
	defer d.held.RUnlock()
	return d.Dir.Sync(files...)
}

func TestSavedIsNeverSaidBeforeTheFsync(t *testing.T) {
	home := t.TempDir()
	slow := &slowDisk{Dir: disk.Dir(home)}
	cfg := device.Config{Home: home, Secret: identity.RawKey([32]byte{1}), Disk: slow}
	if _, _, err := device.Init(cfg, "laptop", nil); err != nil {
		t.Fatal(err)
	}
	d := must.Get(device.OpenOffline(cfg))
	defer d.Close()
	ctx, stop := context.WithCancel(t.Context())
	listener := must.Get(api.Listen(home))
	var server sync.WaitGroup
	server.Go(func() { _ = api.Serve(ctx, listener, d, nil, slog.New(slog.DiscardHandler)) })
	defer server.Wait()
	defer stop()
	client := api.NewClient(home)
	defer client.Close()

	for name, wait := range map[string]api.Wait{"alone": {}, "timed out": {Timeout: new(time.Duration)}} {
		for call, do := range map[string]func() (api.Change, error){
			"put": func() (api.Change, error) { return client.Change(wait).Put(ctx, "f", strings.NewReader(name)) },
			"sync": func() (api.Change, error) {
				must.Get(d.Files().Put(ctx, "g", strings.NewReader(name), files.PutOptions{}))
				return client.Change(wait).Sync(ctx)
			},
		} {
			var released atomic.Bool
			slow.held.Lock()
			time.AfterFunc(600*time.Millisecond, func() { released.Store(true); slow.held.Unlock() })
			if change, err := do(); !api.HasCode(err, api.CodeWaiting) || change.Level != api.Saved {
				t.Errorf("%s, %s: %+v, %v", call, name, change, err)
			} else if !released.Load() {
				t.Errorf("%s, %s: called saved while the disk was still syncing", call, name)
			}
		}
	}
}
