package hub

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"

	"lockbox/internal/disk"
	"lockbox/internal/org"
)

const (
	fileLabel   = "LOCKBOX HUB"
	fileVersion = 1
	listName    = "hubs"
)

// MarshalFile returns what a hub needs to start: its key and the hub list.
func MarshalFile(key ed25519.PrivateKey, hubs *org.HubList) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: fileLabel, Bytes: slices.Concat([]byte{fileVersion}, key.Seed(), hubs.Marshal())})
}

// ParseFile reverses MarshalFile.
func ParseFile(data []byte) (ed25519.PrivateKey, *org.HubList, error) {
	block, _ := pem.Decode(data)
	if block == nil || block.Type != fileLabel || len(block.Bytes) <= ed25519.SeedSize || block.Bytes[0] == 0 {
		return nil, nil, errors.New("not a hub's configuration: make one with `lockbox admin hub-config`")
	}
	if block.Bytes[0] > fileVersion {
		return nil, nil, fmt.Errorf("hub configuration: %w", org.ErrNewer)
	}
	key := ed25519.NewKeyFromSeed(block.Bytes[1:][:ed25519.SeedSize])
	hubs, err := org.ParseHubList(block.Bytes[1+ed25519.SeedSize:])
	if err == nil && !hubs.IsHub(org.KeyOf(key)) {
		err = errors.New("the configuration's key is not in its hub list: make it again with `lockbox admin hub-config`")
	}
	return key, hubs, err
}

// newer returns the list in data if it replaces old, and otherwise nil.
func newer(old *org.HubList, data []byte) *org.HubList {
	if bytes.Equal(data, old.Marshal()) {
		return nil
	}
	if list, err := org.ParseHubList(data); err == nil && list.Replaces(old) {
		return list
	}
	return nil
}

// listFile keeps the newest hub list that a hub has heard of, from anyone.
type listFile struct {
	fsys disk.FS
	log  *slog.Logger

	mu      sync.Mutex
	list    *org.HubList
	changed chan struct{}
}

func openListFile(fsys disk.FS, configured *org.HubList, log *slog.Logger) (*listFile, error) {
	f := &listFile{fsys: fsys, log: log, list: configured, changed: make(chan struct{})}
	data, err := disk.ReadFile(fsys, listName)
	if errors.Is(err, fs.ErrNotExist) {
		return f, disk.WriteFile(fsys, listName, configured.Marshal())
	} else if err != nil {
		return nil, err
	}
	stored, err := org.ParseHubList(data)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the home's %w; a hub can start from an empty home", err)
	case stored.Root != configured.Root:
		return nil, fmt.Errorf("this home belongs to a hub of another organisation, %q: choose another with --home", stored.Org)
	case stored.Replaces(configured):
		f.list = stored
	}
	return f, nil
}

func (f *listFile) get() *org.HubList {
	list, _ := f.watch()
	return list
}

// watch returns the list, and a channel that closes when it is replaced.
func (f *listFile) watch() (*org.HubList, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.list, f.changed
}

func (f *listFile) learn(data []byte) {
	list := newer(f.get(), data)
	f.mu.Lock()
	defer f.mu.Unlock()
	if list == nil || !list.Replaces(f.list) {
		return
	}
	// A revocation takes effect even if it cannot be saved.
	if err := disk.WriteFile(f.fsys, listName, list.Marshal()); err != nil {
		f.log.Error("cannot save the hub list", "err", err)
	}
	f.log.Info("new hub list", "serial", list.Serial, "hubs", len(list.Hubs), "revoked_admins", len(list.Revoked))
	close(f.changed)
	f.list, f.changed = list, make(chan struct{})
}
