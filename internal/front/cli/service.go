package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lockbox/internal/base/disk"
	"lockbox/internal/front/api"
	"lockbox/internal/front/service"
	"lockbox/internal/shell/device"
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
	if err := e.unlockUnattended(disk.Dir(home), statusErr == nil); err != nil {
		return err
	}
	file, err := service.Install(spec)
	if err != nil {
		return err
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

// unlockUnattended makes sure that a home opens with nobody there to ask, moving
// it from its passphrase to the system keyring if need be.
func (e *env) unlockUnattended(home disk.FS, running bool) error {
	errNobody := errors.New("a service cannot ask for a passphrase")
	unattended := func() identity.Secret {
		return identity.Unlock(identity.User{Ask: func(string) ([]byte, error) { return nil, errNobody }, Interrupted: e.interrupted})
	}
	_, err := identity.Load(home, identity.KeysFile, unattended())
	switch _, guarded := errors.AsType[*identity.Guarded](err); {
	case guarded: // The local secret has opened it.
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return device.ErrNoDevice
	case !errors.Is(err, errNobody):
		return err
	case running:
		return errors.New("this home must move from its passphrase to the system keyring: stop `lockbox up`, and run this again")
	}
	if err = identity.Lend(home, e.secret(), unattended()); err == nil {
		e.notef("The system keyring now unlocks this home, in place of its passphrase, until `lockbox service uninstall`.")
	}
	return err
}

type serviceUninstallCmd struct{}

func (serviceUninstallCmd) Run(ctx context.Context, e *env) error {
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
	if err != nil && !errors.Is(err, service.ErrNotInstalled) {
		return err
	}
	for _, home := range homes {
		if restored, failure := e.restorePassphrase(ctx, home); failure != nil {
			return fmt.Errorf("the service is gone, but the system keyring still unlocks %s. To go back to its passphrase, run this again with that as --home: %w", home, failure)
		} else if restored {
			err = nil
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

// restorePassphrase undoes unlockUnattended, if that moved the home.
func (e *env) restorePassphrase(ctx context.Context, home string) (restored bool, _ error) {
	if lent, err := identity.Lent(disk.Dir(home)); err != nil || !lent {
		return false, err
	} else if _, err := api.NewClient(home).Status(ctx); err == nil {
		return false, errors.New("first stop `lockbox up`")
	}
	err := identity.TakeBack(disk.Dir(home), e.secret(), e.secret())
	return err == nil, err
}
