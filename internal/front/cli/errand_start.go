package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/base/pace"
	"lockbox/internal/base/proc"
	"lockbox/internal/front/place"
	"lockbox/internal/front/service"
	"lockbox/internal/shell/device"
)

const (
	// handedKeyVar tells `up` that a device.Key is on its standard input.
	handedKeyVar = "LOCKBOX_KEY_ON_STDIN"
	// serviceWait is how long a service gets to answer. The device is then started directly, which also shows why it fails.
	serviceWait = 15 * time.Second
	startPoll   = 50 * time.Millisecond
)

// emptyFolder returns the directory that a user has typed, if the folder can be shown there.
func emptyFolder(typed, home string) (string, error) {
	if typed == "" {
		return "", nil
	}
	dir := filepath.Clean(typed + string(filepath.Separator)) // A bare drive letter means its root.
	if !filepath.IsAbs(dir) {
		user, err := os.UserHomeDir()
		if err != nil {
			return "", err
		}
		dir = filepath.Join(user, strings.TrimPrefix(dir, "~"))
	}
	for _, pair := range [][2]string{{dir, home}, {home, dir}} {
		if rel, err := filepath.Rel(pair[0], pair[1]); err == nil && filepath.IsLocal(rel) {
			return "", fmt.Errorf("the device keeps its own data in %s: choose another place to show the folder", home)
		}
	}
	if err := mountDriver.ClearDead(dir); err != nil {
		return "", err
	}
	// While this device is stopped, what is saved there would go to the other's circle. ReadDir reports a failure.
	if in, _ := place.Find(filepath.Join(dir, "file")); in != nil {
		return "", fmt.Errorf("the directory %s is part of another Lockbox folder: choose a place outside it", dir)
	}
	if entries, err := os.ReadDir(dir); len(entries) > 0 {
		return "", fmt.Errorf("there are files in %s, which the folder would hide: choose an empty or new directory, and move them in afterwards", dir)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("the folder cannot be shown there (%w): choose another place", err)
	}
	return dir, nil
}

func (r *errand) running(ctx context.Context) bool {
	_, err := r.client.Status(ctx)
	return err == nil
}

// awaitDevice reports whether the device answers before ctx ends.
func (r *errand) awaitDevice(ctx context.Context) bool {
	for !r.running(ctx) {
		if !pace.Sleep(ctx, startPoll) {
			return false
		}
	}
	return true
}

// start returns once the device answers. A home that has a service keeps that service's flags.
func (r *errand) start(ctx context.Context) error {
	spec, err := (&serviceInstallCmd{r.flags}).spec(r.cfg.Home)
	if err != nil {
		return err
	}
	noteFolder(r.cfg.Home, r.flags.Mount)
	service.ForgetLock(r.cfg.Home)
	installed := service.Installed(r.cfg.Home)
	if installed != nil {
		spec.Command = slices.Concat(spec.Command[:1], slices.DeleteFunc(slices.Clone(installed[1:]), isMountArg), upFlags{Mount: mountIn(spec.Command)}.args())
	}
	obstacle := "this system's service manager did not take it"
	switch {
	case installed != nil && mountIn(installed) == mountIn(spec.Command):
		err = service.Start(r.cfg.Home)
	case installed != nil || r.AtLogin:
		if _, err = r.env.installService(r.cfg.Home, spec); errors.Is(err, errAttended) {
			obstacle = "no keyring on this machine keeps its secret"
		}
	default:
		return r.spawn(ctx, spec)
	}
	patience, cancel := context.WithTimeout(ctx, serviceWait)
	defer cancel()
	if err != nil {
		r.outcome.NotAtLogin = "Lockbox will not start by itself when you log in, because " + obstacle + ". Open it after each login, and choose “Start it”."
	} else if r.awaitDevice(patience) {
		return nil
	}
	return r.spawn(ctx, spec)
}

// spawn starts a device that outlives this process, and hands it its key.
func (r *errand) spawn(ctx context.Context, spec service.Spec) error {
	key, err := device.Unlock(ctx, r.cfg, nil)
	if err != nil {
		return err
	}
	cmd := exec.Command(spec.Command[0], spec.Command[1:]...)
	cmd.Dir, cmd.Env = filepath.Dir(r.cfg.Home), slices.Concat(os.Environ(), spec.Env, []string{handedKeyVar + "=1"})
	cmd.Stdin, cmd.SysProcAttr = bytes.NewReader(must.Get(json.Marshal(key))), proc.Detached()
	log, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	go func() { // It ends with the device, or with this process.
		why := "the device stopped as it started"
		for lines := bufio.NewScanner(log); lines.Scan(); {
			if last, ok := strings.CutPrefix(lines.Text(), "lockbox: "); ok {
				why = last
			}
		}
		if _ = cmd.Wait(); !strings.HasSuffix(why, device.ErrInUse.Error()) { // Or another is still opening the home.
			fail(errors.New(why))
		}
	}()
	if r.awaitDevice(ctx) {
		return nil
	}
	return context.Cause(ctx)
}

// withHandedKey is the other end of spawn. The image that follows a lock gets no key.
func withHandedKey(cfg device.Config, stdin io.Reader) (device.Config, error) {
	if os.Getenv(handedKeyVar) == "" {
		return cfg, nil
	}
	var key device.Key
	if err := errors.Join(os.Unsetenv(handedKeyVar), json.NewDecoder(stdin).Decode(&key)); err != nil {
		return cfg, fmt.Errorf("read the home's key: %w", err)
	}
	return cfg.With(&key)
}
