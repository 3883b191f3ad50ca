package mount

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/drafts"
	"lockbox/internal/shell/files"
	"lockbox/internal/storage/identity"
)

// A cost is what some work takes until it is on the disk.
type cost struct {
	calls       uint64 // reads and writes, of any descriptor
	allocations uint64
	holds       uint64 // of the replica's lock
	rows        uint64 // of its index
}

func (k kernel) spent() (c cost) {
	var reads, writes uint64
	must.Get(fmt.Sscanf(string(must.Get(os.ReadFile("/proc/self/io"))), "rchar: %d\nwchar: %d\nsyscr: %d\nsyscw: %d", new(int), new(int), &reads, &writes))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	holds, rows := k.folder.Replica().Work()
	return cost{reads + writes, memory.Mallocs, holds, uint64(rows)}
}

// leastCost returns the least of each count over many tries. A busy machine can only add to one:
// with a timer that fires, a cache that expires or a commit that comes in two parts.
func (k kernel) leastCost(tries int, work func(i int)) cost {
	least := cost{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}
	for i := range tries {
		before := k.spent()
		work(i)
		k.expect(k.awaitLatest(), nil)
		now := k.spent()
		least.calls, least.allocations = min(least.calls, now.calls-before.calls), min(least.allocations, now.allocations-before.allocations)
		least.holds, least.rows = min(least.holds, now.holds-before.holds), min(least.rows, now.rows-before.rows)
	}
	return least
}

// save makes the requests with which a program writes a file that it has just opened.
func (k kernel) save(node uint64, opened Opened, data []byte) {
	must.Get(k.Writev(WriteCall{Call: callOn(node), Handle: opened.Handle, Size: len(data)}, [][]byte{data}))
	k.expect(k.Flush(CloseCall{Call: callOn(node), Handle: opened.Handle}), nil)
	k.Release(opened.Handle)
}

// The bounds are a quarter above what was counted, or at least three. An import is committed while it goes on, so it is held only
// to fewer calls and holds than it has files. Raise one only with a benchmark that shows what that costs.
func TestWhatASaveCosts(t *testing.T) {
	cfg := device.Config{Home: t.TempDir(), Secret: identity.RawKey([32]byte{1})}
	if _, _, err := device.Init(cfg, "laptop", nil); err != nil {
		t.Fatal(err)
	}
	d := must.Get(device.OpenOffline(cfg))
	defer d.Close()
	opts := Options{Home: cfg.Home, Logger: slog.New(slog.DiscardHandler), Key: d.LocalKey(drafts.KeyUse)}
	k := kernel{newFileSystem(d.Files(), opts), t}
	defer k.stop(deaf{})
	k.mountPoint, k.drafter.sealer = func() string { return cfg.Home + " files" }, drafts.NewSealer(opts.Key)
	k.seen.recall(opts)
	k.put("dir/first", "")
	dir := k.walk("dir")

	const tries, imported = 60, 100
	data := make([]byte, 4000)
	fresh := func() []byte { rand.Read(data); return data }
	for _, work := range []struct {
		name string
		most cost
		do   func(name string)
	}{
		{"a new file", cost{13, 360, 22, 25}, func(name string) {
			k.expect(k.Lookup(callOn(dir), name, &Entry{}), os.ErrNotExist)
			var made Created
			k.expect(k.Create(OpenCall{Call: callOn(dir), Flags: uint32(os.O_WRONLY | os.O_EXCL), Mode: 0o600}, name, &made), nil)
			k.save(made.Node, made.Opened, fresh())
		}},
		{"a rewrite", cost{14, 590, 25, 49}, func(name string) {
			node, opened := k.walkFrom(dir, name), Opened{}
			k.expect(k.Open(OpenCall{Call: callOn(node), Flags: uint32(os.O_WRONLY | os.O_TRUNC)}, &opened), nil)
			k.save(node, opened, fresh())
		}},
		{"a deletion", cost{8, 375, 12, 40}, func(name string) { k.expect(k.Unlink(callOn(dir), name), nil) }},
		{"a PUT", cost{9, 240, 14, 19}, func(name string) {
			must.Get(k.made(d.Files().Put(k.ctx, "put/"+name, bytes.NewReader(fresh()), files.PutOptions{})))
		}},
		{"an import of 100 files", cost{80, 9500, 90, 1880}, func(name string) {
			must.Get(k.made(d.Files().Import(k.ctx, func(yield func(files.Item, error) bool) {
				for i := 0; i < imported && yield(files.Item{Path: fmt.Sprint(name, "/", i), Kind: folder.File, Body: bytes.NewReader(fresh())}, nil); i++ {
				}
			})))
		}},
	} {
		got, most := k.leastCost(tries, func(i int) { work.do(fmt.Sprint("name", i)) }), work.most
		t.Logf("%s: %+v", work.name, got)
		if got.calls > most.calls || got.allocations > most.allocations || got.holds > most.holds || got.rows > most.rows {
			t.Errorf("%s costs %+v, and may cost %+v", work.name, got, most)
		}
	}
}
