package mount

import (
	"bytes"
	"crypto/rand"
	"io"
	"log/slog"
	"os"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/drafts"
	"lockbox/internal/storage/identity"
)

// A device runs on after its folder has been unmounted from outside, and may then free what no version names.
func TestALongDraftOutlastsACollectionAfterItsMountHasStopped(t *testing.T) {
	t.Parallel()
	const step, size = 1 << 20, 3 * minOffload
	cfg := device.Config{Home: t.TempDir(), Secret: identity.RawKey([32]byte{1})}
	if _, _, err := device.Init(cfg, "laptop", nil); err != nil {
		t.Fatal(err)
	}
	d := must.Get(device.OpenOffline(cfg))
	k := kernel{newFileSystem(d.Files(), Options{Home: cfg.Home, Logger: slog.New(slog.DiscardHandler)}), t}
	k.mountPoint = func() string { return cfg.Home + " files" }
	k.drafter.sealer = drafts.NewSealer(d.LocalKey(drafts.KeyUse))

	var made Created
	k.expect(k.Create(OpenCall{Call: callOn(RootID), Flags: uint32(os.O_WRONLY), Mode: 0o600}, "download", &made), nil)
	k.expect(k.SetAttr(AttrCall{Call: callOn(made.Node), Handle: made.Handle, Size: new(int64(size))}, &Attr{}), nil)
	data := make([]byte, size)
	rand.Read(data)
	for at := 0; at < size; at += step {
		must.Get(k.Writev(WriteCall{Call: callOn(made.Node), Handle: made.Handle, Offset: int64(at), Size: step}, [][]byte{data[at : at+step]}))
		k.keeper.draftAll()
	}
	if !k.handles[made.Handle].file.draft.Stored().Stored() {
		t.Fatal("the draft does not rest on the store")
	}
	k.stop(deaf{})
	must.Get(d.Replica().Purge(t.Context(), nil))
	d.Close()

	d = must.Get(device.OpenOffline(cfg))
	defer d.Close()
	k.expect(d.Drafts().Save(t.Context()), nil)
	f := must.Get(d.Files().Open(t.Context(), must.Get(d.Files().List(t.Context(), ""))[0].Name))
	defer f.Close()
	if got := must.Get(io.ReadAll(io.NewSectionReader(f, 0, size))); !bytes.Equal(got, data) {
		t.Error("the file has other bytes")
	}
}
