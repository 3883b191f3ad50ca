package identity

import (
	"crypto/rand"
	"errors"
	"os"
	"syscall"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

func numbered(n byte) Secret { return RawKey([32]byte{n}) }

// cutDisk changes no name after so many changes.
type cutDisk struct {
	disk.FS
	left int
}

func (d *cutDisk) step(change func() error) error {
	if d.left--; d.left < 0 {
		return syscall.EIO
	}
	return change()
}

func (d *cutDisk) Rename(from, to string) error {
	return d.step(func() error { return d.FS.Rename(from, to) })
}

func (d *cutDisk) Remove(name string) error { return d.step(func() error { return d.FS.Remove(name) }) }

var sealedFiles = []string{KeysFile, NextFile, JoiningFile, "store/index-1/key"}

// busyHome has every kind of sealed file, under secret 1.
func busyHome(t *testing.T) disk.Dir {
	home, keys, with := disk.Dir(t.TempDir()), must.Get(Generate(rand.Reader, "laptop")), numbered(1)
	must.Get(0, home.Mkdir("store"))
	for _, name := range sealedFiles {
		must.Get(0, keys.Save(home, name, with))
	}
	return home
}

// openAll opens the keys with a secret, and the rest as a process does that is handed their key.
func openAll(home disk.FS, with Secret) error {
	for _, name := range sealedFiles {
		if _, err := Load(home, name, with); err != nil {
			return err
		}
		with = must.Get(Import(Export(with)))
	}
	return nil
}

func TestAMoveThatIsCutShortLocksNobodyOut(t *testing.T) {
	for steps, cut := 0, true; cut; steps++ {
		home := busyHome(t)
		key := must.Get(RecoveryKey(home, numbered(1)))
		cut = false
		for i, move := range []func(disk.FS, Secret, Secret) error{Lend, Lend, TakeBack} {
			from, to := byte(i+1), byte((i+1)%3+1)
			cut = move(&cutDisk{home, steps}, numbered(from), numbered(to)) != nil || cut
			err := openAll(home, Unlock(answering(key)))
			if openAll(home, numbered(from)) == nil {
				err = errors.Join(err, move(home, numbered(from), numbered(to)))
			}
			if err = errors.Join(err, openAll(home, numbered(to)), openAll(home, Unlock(answering(key)))); err != nil {
				t.Fatalf("move %d, cut after %d steps: %v", i, steps, err)
			} else if must.Get(RecoveryKey(home, numbered(to))) != key {
				t.Fatalf("move %d, cut after %d steps, changes the recovery key", i, steps)
			}
		}
	}
}

func TestNothingStaysUnderASecretThatWasLeft(t *testing.T) {
	home := busyHome(t)
	for i, move := range []func(disk.FS, Secret, Secret) error{Lend, TakeBack} {
		must.Get(0, move(home, numbered(byte(1+i)), numbered(byte(2-i))))
		for _, name := range append(sealedFiles, formerFile) {
			sealed, _ := disk.ReadFile(home, name)
			if _, err := Open(numbered(byte(1+i)), sealed); err == nil {
				t.Errorf("after move %d, the old secret opens %s", i, name)
			}
		}
	}
}

func TestOnlyTheKeysSayHowAHomeIsSealed(t *testing.T) {
	home, with := busyHome(t), numbered(1)
	keys := must.Get(Load(home, KeysFile, with))
	must.Get(0, keys.Save(home, NextFile, numbered(1))) // with another salt
	must.Get(Load(home, NextFile, with))
	if !sealedLast(with, must.Get(disk.ReadFile(home, KeysFile))) {
		t.Error("the keys would now be sealed as the next ones are")
	}
}

func TestTheRecoveryKeyOpensCopiesThatFormat3Lent(t *testing.T) {
	home, before, lent := busyHome(t), t.TempDir(), t.TempDir()
	files := os.DirFS(string(home))
	must.Get(0, errors.Join(os.CopyFS(before, files), Lend(home, numbered(1), numbered(2)), home.Remove(recoveryFile), os.CopyFS(lent, files)))
	keys := []string{must.Get(RecoveryKey(&cutDisk{FS: home}, numbered(2))), must.Get(RecoveryKey(home, numbered(2)))}
	must.Get(0, TakeBack(home, numbered(2), numbered(1)))
	for i, key := range append(keys, must.Get(RecoveryKey(home, numbered(1)))) {
		for j, copied := range []disk.Dir{disk.Dir(before), disk.Dir(lent), home} {
			if err := openAll(copied, Unlock(answering(key))); err != nil {
				t.Errorf("key %d on copy %d: %v", i, j, err)
			}
		}
	}
}
