package api_test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/front/api"
	"lockbox/internal/front/transfer"
	"lockbox/internal/shell/device"
	"lockbox/internal/storage/identity"
)

func TestTreeGivesAFileWhoseListedVersionIsGone(t *testing.T) {
	home := t.TempDir()
	cfg := device.Config{Home: home, Secret: identity.RawKey([32]byte{1})}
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

	saves := 0
	save := func(path, start string) []byte {
		saves++
		data := append([]byte(start), bytes.Repeat([]byte{byte(saves)}, 300_000+saves)...)
		_, err := client.Change(api.Wait{Level: api.Saved}).Put(ctx, path, bytes.NewReader(data))
		must.Get(0, err)
		return data
	}
	replace := func(path, start string) []byte {
		data := save(path, start)
		must.Get(client.Purge(ctx, ""))
		return data
	}
	for name, start := range map[string]string{"plain": "", "database": "SQLite format 3\x00"} {
		save(name+"/f", start)
		var want []byte
		out := filepath.Join(t.TempDir(), "out")
		err := new(transfer.Extraction).Run(func(yield func(*transfer.Item, error) bool) {
			for it, err := range client.GetTree(ctx, name) {
				if err == nil && it.Path == "f" {
					want = replace(name+"/f", start)
				}
				yield(it, err)
			}
		}, out, name)
		if got, _ := os.ReadFile(filepath.Join(out, "f")); err != nil || !bytes.Equal(got, want) {
			t.Errorf("get of %s: %d bytes, %v", name, len(got), err)
		}
	}

	source := transfer.Source{Folder: d.Files()}
	for it, err := range source.Tree(ctx, "plain/f") {
		must.Get(0, err)
		want := replace("plain/f", "")
		it, release, err := source.Hold(ctx, "plain/f", it)
		if err != nil {
			t.Fatal(err)
		}
		replace("plain/f", "")
		var got bytes.Buffer
		if _, err := it.WriteData(&got); err != nil || it.Size != int64(len(want)) || !bytes.Equal(got.Bytes(), want) {
			t.Errorf("a held file gives %d bytes, %v", got.Len(), err)
		}
		release()
	}
}
