package player

import (
	"context"
	"log/slog"
	"os"

	"lockbox/internal/shell/device"
	hubclient "lockbox/internal/shell/hub/client"
	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/record"
)

// logger passes on what the product thinks an operator must hear of.
func (p *player) logger(name string) *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: p.LogLevel})).With("party", name)
}

// deviceLogger also records each hub and depot that the device says it has reached.
func (l *life) deviceLogger() *slog.Logger {
	return slog.New(slog.NewMultiHandler(l.logger(l.String()).Handler(), hubWatch{l}))
}

type hubWatch struct{ *life }

var hubEvents = map[string]record.Kind{
	hubclient.LogConnected: record.Attached, device.LogDepotHeard: record.Served, device.LogDepotLeft: record.Left,
}

func (w hubWatch) Enabled(_ context.Context, level slog.Level) bool { return level <= slog.LevelInfo }
func (w hubWatch) WithAttrs([]slog.Attr) slog.Handler               { return w }
func (w hubWatch) WithGroup(string) slog.Handler                    { return w }

func (w hubWatch) Handle(_ context.Context, r slog.Record) error {
	kind, wanted := hubEvents[r.Message]
	if !wanted {
		return nil
	}
	e := record.Event{Kind: kind}
	for attr := range r.Attrs {
		if party, ok := faultnet.ParseAddr(attr.Value.String()); ok {
			e.Hub = int(party.Slot)
		} else if attr.Key == "err" {
			e.Err = attr.Value.String()
		}
	}
	w.record(e)
	return nil
}
