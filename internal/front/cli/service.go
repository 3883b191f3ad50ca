package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lockbox/internal/base/disk"
	"lockbox/internal/front/api"
	"lockbox/internal/front/service"
	"lockbox/internal/storage/identity"
)

type serviceCmd struct {
	Install   serviceInstallCmd   `cmd:"" help:"Start the device now and at each login, with the flags of 'up'."`
	Uninstall serviceUninstallCmd `cmd:"" help:"Stop the device, and no longer start it at login."`

	Launch    serviceLaunchCmd    `cmd:"" hidden:""`
	Supervise serviceSuperviseCmd `cmd:"" hidden:""`
}

// serviceLaunchCmd is what a login runs on Windows.
type serviceLaunchCmd struct {
	Name string `arg:""`
}

func (c serviceLaunchCmd) Run() error { return service.Launch(c.Name) }

// serviceSuperviseCmd is the process that it starts.
type serviceSuperviseCmd serviceLaunchCmd

func (c serviceSuperviseCmd) Run(ctx context.Context) error {
	return service.Supervise(ctx, c.Name, func(ctx context.Context, home string) { _, _ = stopDevice(ctx, home) }) // It asks again.
}

type serviceInstallCmd struct {
	upFlags
}

func (c *serviceInstallCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	home, err := e.home(deviceRole)
	if err != nil {
		return err
	}
	spec, err := c.spec(home)
	if err != nil {
		return err
	}
	_, statusErr := client.Status(ctx)
	if statusErr != nil { // Its user is starting it.
		service.ForgetLock(home)
	}
	file, err := e.installService(home, spec)
	if err != nil {
		return err
	}
	if runs, err := awaitService(ctx, client, home, spec); err != nil {
		return err
	} else if !runs {
		e.notef("The device is not running yet, since the service manager starts nothing here.")
	}
	return e.result(map[string]string{"file": file}, func() {
		e.printf("The device now starts at login, by %s.", file)
		if statusErr == nil {
			e.printf("If you started `lockbox up` by hand, stop it and the service takes over.")
		}
	})
}

// spec returns the command that runs the device as it would run from here.
func (c *serviceInstallCmd) spec(home string) (spec service.Spec, err error) {
	program, err := service.Program()
	if err != nil {
		return spec, err
	}
	if c.Mount != "" {
		if c.Mount, err = disk.Abs(c.Mount); err != nil {
			return spec, err
		}
	}
	spec.Command = append([]string{program, "up", service.HomeArg + home}, c.args()...)
	if file := os.Getenv(identity.UnlockFileVar); file != "" {
		file, err = disk.Abs(file)
		spec.Env = []string{identity.UnlockFileVar + "=" + file}
	}
	return spec, err
}

// args spells out the flags that are set.
func (f upFlags) args() (args []string) {
	add := func(name string, value any, set bool) {
		if set {
			args = append(args, fmt.Sprintf("--%s=%v", name, value))
		}
	}
	add("listen", f.Listen, f.Listen != "")
	add("advertise", f.Advertise, f.Advertise != "")
	add("mount", f.Mount, f.Mount != "")
	add("no-lan", f.NoLAN, f.NoLAN)
	add("no-notify", f.NoNotify, f.NoNotify)
	add("upload-limit", f.UploadLimit, f.UploadLimit != 0)
	add("download-limit", f.DownloadLimit, f.DownloadLimit != 0)
	if f.CacheSize != nil {
		add("cache-size", *f.CacheSize, true)
	}
	if f.HistoryDays != nil {
		add("history-days", *f.HistoryDays, true)
	}
	if f.HistorySize != nil {
		add("history-size", *f.HistorySize, true)
	}
	return args
}

type serviceUninstallCmd struct{}

func (serviceUninstallCmd) Run(e *env) error {
	own, err := e.home(deviceRole)
	if err != nil {
		return err
	}
	homes := []string{own}
	_, unused := os.Stat(filepath.Join(own, identity.KeysFile)) // If the default home has a device, that is the one meant.
	if served := service.Homes(); e.homeFlag == "" && unused != nil && len(served) == 1 && served[0] != own {
		homes = []string{served[0], own}
	}
	file, err := service.Uninstall(homes[0])
	if service.Installed(homes[0]) != nil { // It needs the keyring.
		return err
	}
	for _, home := range homes {
		if restored, failure := e.restorePassphrase(home); failure != nil {
			return fmt.Errorf("the service is gone, but the system keyring still unlocks %s. To go back to its passphrase, run this again with that as --home: %w", home, failure)
		} else if restored {
			if errors.Is(err, service.ErrNotInstalled) {
				err = nil
			}
			e.notef("Its passphrase unlocks %s again, in place of the system keyring.", home)
		}
	}
	if err != nil {
		return err
	}
	return e.result(map[string]string{"file": file}, func() {
		if file != "" {
			e.printf("Stopped the device, and removed %s.", file)
		}
	})
}
