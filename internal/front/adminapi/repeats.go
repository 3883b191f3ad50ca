package adminapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
)

const (
	attemptsDir = "api-requests"
	attemptLife = 30 * 24 * time.Hour
	keyHeader   = "Idempotency-Key"
)

var keyForm = regexp.MustCompile(`^[ -~]{1,255}$`)

// An attempt is what is kept of a POST that has a key.
type attempt struct {
	Request string `json:"request"` // a digest of its path and fields
	// Aim is written before anything is signed, so that a repeat after a crash cannot hit something new.
	Aim    *aim    `json:"aim,omitempty"`
	Result *result `json:"result,omitempty"`

	home disk.Dir
	file string // empty if the request has no key
}

// An aim is one stay of a device in its circle, or of a person in the organisation.
type aim struct {
	User    string `json:"user"`
	Device  string `json:"device,omitempty"`
	After   string `json:"after,omitempty"`   // the eviction or offboarding from which they have returned
	Refused string `json:"refused,omitempty"` // the token's last request for this, if that was refused
}

// attemptOf returns what earlier tries of a request have left.
func attemptOf(home disk.Dir, r *http.Request, in input) (*attempt, error) {
	a, keys := &attempt{home: home}, r.Header.Values(keyHeader)
	if len(keys) == 0 {
		return a, nil
	} else if len(keys) > 1 || !keyForm.MatchString(keys[0]) {
		return nil, badRequest("give one %s, of 1 to 255 ASCII characters", keyHeader)
	}
	request := digest(fmt.Sprintf("%q%q", r.URL.Path, in))
	a.file = attemptsDir + "/" + digest(Caller(r.Context()).Name+" "+keys[0])
	data, err := disk.ReadFile(home, a.file)
	if err == nil {
		err = json.Unmarshal(data, a)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		a.Request = request
	case err != nil:
		return nil, refuse(http.StatusInternalServerError, "failed", "the record of that %s cannot be read: %v", keyHeader, err)
	case a.Request != request:
		return nil, refuse(http.StatusUnprocessableEntity, "key_reused", "that %s was used for another request", keyHeader)
	}
	return a, nil
}

// firstAim returns how the target stood at the first try. A request with no key may be as old as any.
func (a *attempt) firstAim(target aim) aim {
	if a.file == "" {
		return aim{}
	}
	return *cmp.Or(a.Aim, &target)
}

// take keeps the aim of the first try.
func (a *attempt) take(target aim) error {
	if a.Aim != nil {
		return nil
	}
	a.Aim = &target
	return a.save()
}

func (a *attempt) save() error {
	if a.file == "" {
		return nil
	}
	data, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return disk.WriteFile(a.home, a.file, data)
}

// forgetAttempts removes the old ones, until ctx ends.
func forgetAttempts(ctx context.Context, home disk.Dir) {
	dir := filepath.Join(string(home), attemptsDir)
	for more := true; more; more = pace.Sleep(ctx, time.Hour) {
		files, _ := os.ReadDir(dir) // Whatever is missed is tried again.
		for _, file := range files {
			if info, err := file.Info(); err == nil && time.Since(info.ModTime()) > attemptLife {
				_ = os.Remove(filepath.Join(dir, file.Name()))
			}
		}
	}
}

// turns lets the work for one name go on one at a time.
type turns struct{ running sync.Map }

func (t *turns) wait(name string) (done func()) {
	for mine := make(chan struct{}); ; {
		other, busy := t.running.LoadOrStore(name, mine)
		if !busy {
			return func() { t.running.Delete(name); close(mine) }
		}
		<-other.(chan struct{})
	}
}
