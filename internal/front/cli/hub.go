package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"

	"github.com/gofrs/flock"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/depot"
	"lockbox/internal/fleet/hub"
	"lockbox/internal/shell/link"
)

type hubCmd struct {
	Config   string       `required:"" xor:"kind" placeholder:"FILE" help:"The file that 'admin hub-config' wrote."`
	Personal personalAddr `required:"" xor:"kind" placeholder:"HOST[:PORT]" help:"Serve one circle that has no organisation, at this address, and print how to adopt the hub. The default port is 7400."`

	Listen  string `placeholder:"ADDR" help:"Where to listen. Default: the port of the hub's listed address."`
	Metrics string `placeholder:"ADDR" help:"Serve /metrics and /healthz over HTTP here."`
	Depot   string `placeholder:"DIR|s3://BUCKET/PREFIX|off" help:"Where to keep the ciphertext that waits for sleeping devices. Default: the hub's home."`
	Verbose bool   `help:"Also log each refused connection."`

	MaxDevices     limit `placeholder:"N" help:"Send further devices to other hubs. Default: 60000, or 90% of the limit on open files."`
	CirclesPerUser limit `placeholder:"N" help:"How many circles one user may found. Default: 64."`
	AdminPerMinute limit `placeholder:"N" help:"Slow down an admin who evicts more in a minute. Default: 3000."`
	RelayMbit      limit `placeholder:"N" help:"The most to relay, in Mbit/s, shared equally among circles. Default: 1000."`
}

// A limit is a count that was left out, or else is at least 1. A 0 would pass for
// "none", and get the default.
type limit uint32

func (l *limit) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 31)
	if err != nil || n == 0 {
		return fmt.Errorf("%q is not a limit: give a whole number from 1, or leave it out for the default", text)
	}
	*l = limit(n)
	return nil
}

func (c *hubCmd) Run(ctx context.Context, e *env) error {
	file, err := c.readConfig()
	if err != nil {
		return err
	}
	home, err := e.home(hubRole)
	if err != nil {
		return err
	}
	if err := disk.MakePrivate(home); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(home, "lock"))
	if locked, err := lock.TryLock(); err != nil {
		return err
	} else if !locked {
		return fmt.Errorf("another process is running in %s: stop it, or choose another --home", home)
	}
	defer lock.Close()
	go hub.Growth.Keep(ctx)
	cfg := hub.Config{
		File: file, Disk: disk.Dir(home), Listen: c.Listen, Metrics: c.Metrics, Network: link.Internet{}, Logger: c.logger(e),
		Limits: hub.Limits{
			Devices: int(c.MaxDevices), CirclesPerUser: int(c.CirclesPerUser),
			AdminPerMinute: int(c.AdminPerMinute), RelayMbit: int(c.RelayMbit),
		},
	}
	if c.Personal != "" {
		if cfg.Personal, err = hub.OpenPersonal(cfg.Disk, string(c.Personal)); err != nil {
			return err
		}
		cfg.Ready = func() { _ = e.showHubCode(cfg.Personal) } // A hub whose output nobody reads goes on.
	}
	own, err := cfg.DepotName()
	if err != nil {
		return err
	}
	if cfg.Depot, err = depot.ParseOptions(c.Depot, own); err != nil {
		return fmt.Errorf("--depot: %w", err)
	}
	return hub.Run(ctx, cfg)
}

// readConfig returns nothing for a personal hub.
func (c *hubCmd) readConfig() ([]byte, error) {
	if c.Personal != "" {
		return nil, nil
	}
	file, err := os.ReadFile(c.Config)
	if err != nil {
		return nil, err
	}
	if _, _, err := hub.ParseFile(file); err != nil {
		return nil, fmt.Errorf("%s: %w", c.Config, err)
	}
	return file, nil
}

func (c *hubCmd) logger(e *env) *slog.Logger {
	options := &slog.HandlerOptions{}
	if c.Verbose {
		options.Level = slog.LevelDebug
	}
	if e.json {
		return slog.New(slog.NewJSONHandler(e.serverLog(), options))
	}
	return slog.New(slog.NewTextHandler(e.serverLog(), options))
}
