package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/term"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
)

// An upLog is what a running device says: sentences at a terminal, and key=value
// lines for a file or a service manager. Both name devices as people do.
type upLog struct {
	members atomic.Pointer[func() *circle.Log] // nil until the device has started
}

func (l *upLog) logger(e *env) *slog.Logger {
	out := e.serverLog()
	if f, ok := e.stderr.(*os.File); ok && term.IsTerminal(int(f.Fd())) {
		return slog.New(sentences{log: l, out: out})
	}
	return slog.New(slog.NewTextHandler(out, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr { return l.named(a) },
	}))
}

// named turns a device's id into its name and short id.
func (l *upLog) named(a slog.Attr) slog.Attr {
	id, ok := a.Value.Any().(circle.DeviceID)
	if !ok {
		return a
	}
	if members := l.members.Load(); members != nil {
		if d, ok := (*members)().Device(id); ok {
			return slog.String(a.Key, d.Name+" ("+text.ShortID(id.String())+")")
		}
	}
	return slog.String(a.Key, text.ShortID(id.String()))
}

// wordings gives the usual events' sentences, in which $key is an attribute.
var wordings = map[string]string{
	"listening":    "Running as $device, on $addr. Press Ctrl-C to stop",
	"locked":       "$verdict",
	"mounted":      "The folder is mounted at $dir",
	"membership":   "This device's state: $state. Devices in the circle: $members",
	"connected":    "Connected to $peer",
	"disconnected": "Disconnected from $peer: $why",
}

// sentences is the slog.Handler for a terminal.
type sentences struct {
	log   *upLog
	out   io.Writer // safe for concurrent use
	attrs []slog.Attr
}

func (sentences) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }

func (s sentences) WithGroup(string) slog.Handler { return s }

func (s sentences) WithAttrs(attrs []slog.Attr) slog.Handler {
	s.attrs = slices.Concat(s.attrs, attrs)
	return s
}

func (s sentences) Handle(_ context.Context, r slog.Record) error {
	r = r.Clone()
	r.AddAttrs(s.attrs...)
	values, line := map[string]string{}, r.Message
	r.Attrs(func(a slog.Attr) bool {
		value := s.log.named(a).Value.Resolve().String()
		if values[a.Key] = value; a.Key == "error" || a.Key == "err" {
			line += ": " + value
		} else {
			line += " (" + a.Key + ": " + value + ")"
		}
		return true
	})
	switch wording, ok := wordings[r.Message]; {
	case ok:
		line = os.Expand(wording, func(key string) string { return values[key] })
	case r.Level >= slog.LevelError:
		line = "Error: " + line
	case r.Level >= slog.LevelWarn:
		line = "Warning: " + line
	case line != "":
		line = strings.ToUpper(line[:1]) + line[1:]
	}
	_, err := fmt.Fprintf(s.out, "%s  %s.\n", r.Time.Format("15:04:05"), text.Safe(line))
	return err
}
