package depot

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/depot/blob"
)

const storeFile = "store"

// Options says where a depot keeps its packs. With none, they stay in the hub's home.
type Options struct {
	Store blob.Store
	Name  string // of the Store, as its user gave it
	// Off makes the depot serve nobody. It keeps what it holds, and still erases slips.
	Off     bool
	Memory  int64 // for books; zero for the default
	Buffers int64 // for what is on its way between keepers; likewise
}

// ParseOptions reads "", "off", a directory or s3://BUCKET/PREFIX. Hubs may share
// a place, since each keeps to a part of it that has its own name.
func ParseOptions(place, own string) (Options, error) {
	if place == "" || place == "off" {
		return Options{Off: place == "off"}, nil
	} else if rest, ok := strings.CutPrefix(place, "s3://"); ok {
		bucket, prefix, _ := strings.Cut(rest, "/")
		prefix = path.Join("/", prefix, own)
		store, err := blob.Bucket(bucket, prefix[1:], os.Getenv)
		return Options{Store: store, Name: "s3://" + bucket + prefix}, err
	}
	dir, err := disk.Abs(place)
	if err == nil {
		_, err = disk.Dir(dir).List(".")
	}
	if err != nil {
		return Options{}, fmt.Errorf("%w: give a directory that exists, s3://BUCKET/PREFIX or off", err)
	}
	return Options{Store: blob.Dir(disk.Dir(dir), own), Name: filepath.Join(dir, own)}, nil
}

// checkStore keeps a flag that has been mistyped or left out from passing for the loss of every pack.
func (d *Depot) checkStore(fsys disk.FS) error {
	last, err := disk.ReadFile(fsys, storeFile)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case d.options.Off || string(last) == d.options.Name:
		return nil
	case len(last) > 0:
		return fmt.Errorf("its packs are in %s: give that with --depot, or move them and then remove %s/%s from the hub's home", last, dir, storeFile)
	}
	return disk.WriteFile(fsys, storeFile, []byte(d.options.Name))
}
