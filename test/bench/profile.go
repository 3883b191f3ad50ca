package bench

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// profile records the devices' CPU and heap until the returned function is called, if
// the run asks for profiles. A device profiles for a whole number of seconds,
// so there is a file for each few; `go tool pprof` adds files together.
func (c circle) profile() (stop func()) {
	s := c[0].s
	if s.ProfileDir == "" {
		return func() {}
	}
	done := make(chan struct{})
	var wg sync.WaitGroup
	for _, d := range c {
		wg.Go(func() {
			for {
				name := filepath.Join(s.ProfileDir, fmt.Sprintf("%s-%s-%d", strings.Join(strings.Fields(s.row+" "+s.phase), "_"), d.name, time.Now().UnixMilli()))
				if err := errors.Join(d.saveProfile("profile?seconds=3", name+".cpu"), d.saveProfile("heap", name+".heap")); err != nil {
					fmt.Fprintf(s.Progress, "no profile of %s: %v\n", d.name, err)
					return
				}
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	return func() {
		close(done)
		wg.Wait()
	}
}

func (d *device) saveProfile(kind, name string) error {
	return d.call(http.MethodGet, "/debug/pprof/"+kind, nil, func(r io.Reader) error {
		profile, err := io.ReadAll(r)
		return inOrder(
			func() error { return err },
			func() error { return os.MkdirAll(filepath.Dir(name), 0o700) },
			func() error { return os.WriteFile(name, profile, 0o600) },
		)
	})
}
