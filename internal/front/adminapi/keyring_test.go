package adminapi

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
)

// A stopper is a log whose first line stops the server.
type stopper context.CancelFunc

func (stop stopper) Write(line []byte) (int, error) { stop(); return len(line), nil }

func TestAStopInTheMiddleOfARoundClosesEveryKey(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		w.stop()
		defer w.start()
		k := &keyring{own: w.Admin, store: TokensIn(w.Home), open: map[string]*admin.Admin{}}
		tokens := slices.DeleteFunc(must.Get(k.store.List()), func(t Token) bool { return t.Key == "" })
		must.Get(k.of(tokens[0]))
		w.Check(os.RemoveAll(k.store.KeyHome(tokens[1].Name)))
		ctx, cancel := context.WithCancel(t.Context())
		k.tend(ctx, slog.New(slog.NewTextHandler(stopper(cancel), nil)))
		for name, a := range k.open {
			t.Errorf("the key of %s is open", name)
			w.Check(a.Close())
		}
	})
}
