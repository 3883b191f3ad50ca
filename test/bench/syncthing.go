package bench

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	_ "embed"
	"encoding/base32"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"text/template"
	"time"
)

// syncthingConfig is the fastest tuning found that keeps fsync on. It also
// turns off everything that would reach beyond this machine.
//
//go:embed syncthing.xml
var syncthingConfig string

// A syncthing is one Syncthing process. The exported fields fill in its
// configuration.
type syncthing struct {
	ID, Addr, Folder, Socket string

	*process
	endpoint
	s         *session
	home      string
	wrapper   []string
	lastEvent int
}

// syncthings share a folder. The first is the one that is written to.
type syncthings []*syncthing

// withSyncthing runs work on n connected instances of program, and stops them.
// It does nothing if there is no program.
func (s *session) withSyncthing(program string, n int, work func(syncthings) error) error {
	if program == "" {
		return nil
	}
	all := make(syncthings, n)
	for i := range all {
		free, err := new(net.ListenConfig).Listen(s.ctx, "tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		all[i] = s.newSyncthing("tcp://"+free.Addr().String(), nil)
		_ = free.Close() // only its port was wanted
		defer all[i].discard()
	}
	if err := inOrder(func() error { return all.start(program) }, func() error { return work(all) }); err != nil {
		return fmt.Errorf("syncthing: %w", err)
	}
	return nil
}

// newSyncthing returns an instance that will listen at a URL, and run under wrapper.
func (s *session) newSyncthing(url string, wrapper []string) *syncthing {
	home := s.path("st")
	return &syncthing{s: s, home: home, wrapper: wrapper, Addr: url, Folder: filepath.Join(home, "folder"), Socket: filepath.Join(home, "api.sock")}
}

func (st *syncthing) discard() {
	if st.process != nil {
		st.stop(syscall.SIGKILL)
	}
	_ = os.RemoveAll(st.home) // scratch: nothing depends on its removal
}

// start returns once the instances are connected.
func (all syncthings) start(program string) error {
	for _, st := range all {
		if err := st.prepare(); err != nil {
			return err
		}
	}
	for _, st := range all {
		if err := st.start(program, all); err != nil {
			return err
		}
	}
	return all.connect()
}

// prepare makes the key, since each instance must know the others' before any starts.
func (st *syncthing) prepare() error {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	subject := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"syncthing"}, NotAfter: time.Now().AddDate(1, 0, 0)}
	cert, certErr := x509.CreateCertificate(rand.Reader, subject, subject, public, key)
	private, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certErr, keyErr); err != nil {
		return err
	}
	id := sha256.Sum256(cert)
	st.ID = base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(id[:])
	return errors.Join(
		os.MkdirAll(filepath.Join(st.Folder, ".stfolder"), 0o700),
		os.WriteFile(filepath.Join(st.home, "cert.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o600),
		os.WriteFile(filepath.Join(st.home, "key.pem"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600),
	)
}

func (st *syncthing) start(program string, all syncthings) (err error) {
	var config bytes.Buffer
	err = template.Must(template.New("").Parse(syncthingConfig)).Execute(&config, map[string]any{"Self": st, "All": all})
	if err = errors.Join(err, os.WriteFile(filepath.Join(st.home, "config.xml"), config.Bytes(), 0o600)); err != nil {
		return err
	}
	cmd := st.s.command(st.wrapper, program, "serve", "--home", st.home, "--no-browser", "--no-upgrade")
	cmd.Env = append(os.Environ(), "STMONITORED=yes") // no supervising parent, so that the process measured is the worker
	st.endpoint = st.s.endpoint(st.Socket, http.Header{"X-Api-Key": {"bench"}})
	if st.process, err = st.s.start(cmd); err != nil {
		return err
	}
	return st.s.until(20*time.Millisecond, func() (bool, error) {
		return st.call(http.MethodGet, "/rest/system/ping", nil, nil) == nil, st.alive()
	})
}

type syncthingConnections struct {
	Total       struct{ OutBytesTotal int64 }
	Connections map[string]struct{ Connected bool }
}

func (st *syncthing) connections() (c syncthingConnections, err error) {
	return c, st.getJSON("/rest/system/connections", &c)
}

func (all syncthings) connect() error {
	for _, st := range all {
		err := st.s.until(20*time.Millisecond, func() (bool, error) {
			c, err := st.connections()
			connected := 0
			for _, peer := range c.Connections {
				if peer.Connected {
					connected++
				}
			}
			return connected == len(all)-1, err
		})
		if err != nil {
			return err
		}
	}
	return all[0].s.pause(time.Second) // the first exchange of indexes is not part of any timing
}

func (all syncthings) processes() (p []*process) {
	for _, st := range all {
		p = append(p, st.process)
	}
	return p
}

// transfer times a new tree from the scan until every instance has it, and
// checks what arrived.
func (all syncthings) transfer(t tree) (usage, error) {
	if err := all[0].s.stage(t, all[0].Folder); err != nil {
		return usage{}, err
	}
	u, err := measure(all.processes(), func() error {
		err := all[0].call(http.MethodPost, "/rest/db/scan?folder=bench", nil, nil)
		for _, st := range all[1:] {
			if err == nil {
				err = st.awaitFiles(len(t))
			}
		}
		return err
	})
	for _, st := range all[1:] {
		if err == nil {
			err = t.compareDir(st.Folder)
		}
	}
	return u, err
}

func (st *syncthing) awaitFiles(n int) error {
	return st.s.until(50*time.Millisecond, func() (bool, error) {
		var folder struct{ LocalFiles, NeedTotalItems int }
		err := st.getJSON("/rest/db/status?folder=bench", &folder)
		return folder.LocalFiles == n && folder.NeedTotalItems == 0, err
	})
}

// save times one written file from its scan until the second instance has
// synced it to disk and given it its name.
func (all syncthings) save(f file) (time.Duration, error) {
	// The first request for an event subscribes to it, so it must precede the scan.
	if _, err := all[1].finished(f.path, 0); err != nil {
		return 0, err
	}
	if err := f.write(all[0].Folder); err != nil {
		return 0, err
	}
	return timed(func() error {
		err := all[0].call(http.MethodPost, "/rest/db/scan?folder=bench&sub="+f.path, nil, nil)
		for done := false; !done && err == nil; {
			done, err = all[1].finished(f.path, 10)
		}
		return err
	})
}

// finished waits up to that many seconds for news, and says if path is in it.
func (st *syncthing) finished(path string, seconds int) (found bool, err error) {
	var events []struct {
		ID   int
		Data struct{ Item, Error string }
	}
	err = st.getJSON(fmt.Sprintf("/rest/events?events=ItemFinished&since=%d&timeout=%d", st.lastEvent, seconds), &events)
	for _, e := range events {
		st.lastEvent = e.ID
		found = found || e.Data.Item == path && e.Data.Error == ""
	}
	return found, err
}
