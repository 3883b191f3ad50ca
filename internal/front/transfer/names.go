package transfer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"

	"lockbox/internal/rules/localname"
)

// localName returns what a name of the folder is to be called in a directory, unless the disk
// folds that into another: see claim.
func (x *Extraction) localName(dir *directory, name string) string {
	if local, ok := dir.called[name]; ok {
		return local
	} else if dir.before[name] || len(dir.before) > len(dir.called) && dir.before[localname.Alias(name)] {
		return localname.Alias(name) // The entry of that name stands for another, or the alias was cut short.
	} else if localname.Strictest.Holds(name) {
		return localname.Disk{}.Name(name)
	}
	if x.disk == nil {
		x.disk = new(probe(x.root))
	}
	return x.disk.Name(name)
}

// probe asks a disk which names it forbids. The system does not say: FAT is the same everywhere.
// One that takes two Unicode forms for one may also list a name in the other.
func probe(root *os.Root) localname.Disk {
	holds := func(end, mistaken string) bool {
		stem := ".lockbox-" + rand.Text()
		if root.WriteFile(stem+end, nil, 0o600) != nil {
			return false
		}
		_, dropped := root.Lstat(stem + mistaken)
		return root.Remove(stem+end) == nil && dropped != nil
	}
	if runtime.GOOS == "windows" {
		return localname.Windows
	}
	return localname.Disk{Windows: !holds(".", "") || !holds(`:?`, ""), Unicode: !holds("\xff", ""), Respells: !holds("\u00e9", "e\u0301")}
}

// claim calls create, which must not replace anything, with the leaf's name and, if the disk takes that
// for another, with its alias. It returns the one that was free.
func (x *Extraction) claim(l leaf, create func(name string) error) (string, error) {
	l.dir.mu.Lock()
	defer l.dir.mu.Unlock()
	name := l.name
	err := create(name)
	if errors.Is(err, fs.ErrExist) {
		name = localname.Alias(l.own)
		err = create(name)
	}
	if err == nil && name != l.own {
		x.Warn(fmt.Sprintf("this disk cannot hold the name %s, so it is written as %s, which put turns back",
			l.dir.shownPath(l.own), name))
	}
	return name, err
}
