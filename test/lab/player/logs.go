package player

import (
	"context"
	"log/slog"
	"os"

	hubclient "lockbox/internal/shell/hub/client"
	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/record"
)

// logger passes on what the product thinks an operator must hear of.
func (p *player) logger(name string) *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: p.LogLevel})).With("party", name)
}

// deviceLogger also records each hub that the device says it has connected to.
func (l *life) deviceLogger() *slog.Logger {
	return slog.New(slog.NewMultiHandler(l.logger(l.String()).Handler(), hubWatch{l}))
}

type hubWatch struct{ *life }

func (w hubWatch) Enabled(_ context.Context, level slog.Level) bool { return level == slog.LevelInfo }
func (w hubWatch) WithAttrs([]slog.Attr) slog.Handler               { return w }
func (w hubWatch) WithGroup(string) slog.Handler                    { return w }

func (w hubWatch) Handle(_ context.Context, r slog.Record) error {
	if r.Message == hubclient.LogConnected {
		for attr := range r.Attrs {
			if party, ok := faultnet.ParseAddr(attr.Value.String()); ok {
				w.record(record.Event{Kind: record.Attached, Hub: int(party.Slot)})
			}
		}
	}
	return nil
}
