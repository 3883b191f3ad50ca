package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"lockbox/internal/base/disk"
	"lockbox/internal/front/api"
	"lockbox/internal/front/web"
	"lockbox/internal/shell/device"
	"lockbox/internal/storage/identity"
)

// errandCmd is the process that opens a home for the page. It reads a web.Errand and writes a web.Outcome.
type errandCmd struct{ upFlags }

// An errand is one run of that.
type errand struct {
	web.Errand
	outcome web.Outcome
	env     *env
	flags   upFlags
	cfg     device.Config
	client  *api.Client
	answers *json.Encoder
}

func (c *errandCmd) Run(ctx context.Context, e *env, client *api.Client) (err error) {
	r := &errand{env: e, flags: c.upFlags, client: client, answers: json.NewEncoder(e.stdout)}
	e.hadPhrase, e.stdout, e.answer = true, io.Discard, r.answer
	if err := json.NewDecoder(e.stdin).Decode(&r.Errand); err != nil {
		return err
	} else if r.cfg, err = e.deviceConfig(); err != nil {
		return err
	}
	r.cfg.Confirm = r.confirm
	if err := r.do(ctx); err != nil {
		r.outcome.Failure = r.explain(err)
	}
	return r.answers.Encode(r.outcome)
}

func (r *errand) answer(question string) ([]byte, error) {
	given, asked := r.Passphrase, &r.outcome.AskedPassphrase
	if question == phraseQuestion {
		given, asked = r.Phrase, &r.outcome.AskedPhrase
	}
	if *asked = true; given == "" {
		return nil, errors.New("none was typed")
	}
	return []byte(given), nil
}

func (r *errand) do(ctx context.Context) (err error) {
	switch r.Task {
	case web.Unlock:
		return new(unlockCmd).Run(ctx, r.env, r.client)
	case web.RecoveryKey:
		r.outcome.RecoveryKey, err = identity.RecoveryKey(disk.Dir(r.cfg.Home), r.cfg.Secret)
		return err
	case web.Start:
		if r.running(ctx) {
			return nil
		}
	case web.Stop:
		_, err = stopDevice(ctx, r.cfg.Home)
		return err
	case web.Found:
		if _, err := identity.KeysInKeyring(disk.Dir(r.cfg.Home)); !errors.Is(err, fs.ErrNotExist) {
			return web.ErrSetUp
		}
	case web.Join:
		if s, err := r.client.Status(ctx); s.Serving() {
			return web.ErrSetUp
		} else if err == nil { // It is out of its circle.
			if _, err := stopDevice(ctx, r.cfg.Home); err != nil {
				return err
			}
		}
	case web.Rescue:
		if s, _ := r.client.Status(ctx); !s.MayBeRescued() {
			return web.ErrSetUp
		} else if _, err := stopDevice(ctx, r.cfg.Home); err != nil {
			return err
		}
	default:
		return fmt.Errorf("there is no task %q", r.Task)
	}
	if r.flags.Mount, err = emptyFolder(r.Folder, r.cfg.Home); err != nil {
		return err
	} else if r.Task == web.Found && r.Org != "" {
		err = r.signOn(ctx)
	} else if r.Task == web.Found {
		_, err = device.InitWith(r.cfg, r.Name, r.Enrolment, r.Phrase)
	} else if r.Task == web.Join {
		_, err = device.Join(ctx, r.cfg, r.Code, r.Name, false)
	} else if r.Task == web.Rescue {
		err = r.rescue(ctx)
	}
	if errors.Is(err, errWhichAreLost) {
		return nil
	} else if err != nil {
		return err
	}
	r.outcome.Entered = r.Task != web.Start
	if err = r.start(ctx); err != nil && r.outcome.Entered {
		return fmt.Errorf("this device is set up, but it has not started: %w", err)
	}
	return err
}

func (r *errand) confirm(warning string) error {
	if r.outcome.Warnings = append(r.outcome.Warnings, warning); !slices.Contains(r.Accepted, warning) {
		return errors.New("this device has not joined yet, because something would be lost: read the warning below")
	}
	return nil
}

// explain words what concerns a secret, where a command would speak of files and variables.
func (r *errand) explain(err error) string {
	inKeyring, noKeys := identity.KeysInKeyring(disk.Dir(r.cfg.Home))
	asked, wrong := r.outcome.AskedPassphrase, errors.Is(err, identity.ErrLocked)
	switch {
	case r.outcome.AskedPhrase && r.Phrase == "":
		return "your organisation's hubs need your owner phrase this once: type it below"
	case asked && wrong && inKeyring:
		return "that recovery key does not open this device: check it, and type it again"
	case asked && wrong:
		return "that passphrase does not open this device: type it again, or type the recovery key"
	case errors.Is(err, identity.ErrKeyring):
		return "this machine's keyring did not give the device's secret: unlock the keyring and try again, or type the recovery key below"
	case asked && r.Passphrase == "" && noKeys != nil:
		return "this machine has no keyring to keep the device's secret in, so choose a passphrase below"
	case asked && r.Passphrase == "":
		return "type this device's passphrase below"
	}
	return strings.ReplaceAll(err.Error(), "\n", "; ")
}
