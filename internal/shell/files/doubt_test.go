package files_test

import (
	"bytes"
	"errors"
	"io/fs"
	"strings"
	"testing"

	"lockbox/internal/replica"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/files"
	"lockbox/internal/storage/identity"
)

// joinDuringUpload admits some devices, and starts the last once a program has saved a small
// file behind a large one. It returns when that device lists the root.
func joinDuringUpload(t *testing.T, names ...string) *node {
	ctx, founder := t.Context(), start(t, nil)
	founder.put(ignore.FileName, "*.log\n")
	founder.put("films/older", "text")
	var cfg device.Config
	for _, name := range names {
		// The download would take an hour.
		cfg = device.Config{Home: t.TempDir() + "/home", Secret: identity.RawKey([32]byte{1}), Listen: "127.0.0.1:0", DownloadLimit: 16 << 10}
		code, err := founder.device.Owner().Invite(founder.phrase)
		check(t, err)
		_, err = device.Join(ctx, cfg, code, name, false)
		check(t, err)
	}
	program := founder.ForPrograms().By(1)
	first := founder.must(program.Put(ctx, "films/first", bytes.NewReader(random(64<<20)), files.PutOptions{}))
	second := founder.must(program.Put(ctx, "films/second", strings.NewReader("text"), files.PutOptions{}))
	// The joiner fills from a report, which has only what is durable. It doubts no later save.
	_, err := founder.Wait(ctx, files.Result{Receipts: append(first.Receipts, second.Receipts...)}, replica.Saved, 0)
	check(t, err)
	joiner := &node{tb: t}
	joiner.device, err = device.Start(cfg)
	check(t, err)
	t.Cleanup(func() { check(t, joiner.device.Close()) })
	joiner.Folder = joiner.device.Files()

	for {
		changed := joiner.Replica().Changed(replica.Progress)
		if _, err = joiner.List(ctx, ""); !errors.Is(err, replica.ErrCatchingUp) {
			break
		}
		<-changed
	}
	check(t, err)
	return joiner
}

func TestSecondDeviceListsEverythingDuringAnUpload(t *testing.T) {
	ctx, joiner := t.Context(), joinDuringUpload(t, "second")
	impatient := joiner.ForPrograms()
	_, listErr := impatient.List(ctx, "films")
	_, conflictsErr := impatient.Conflicts(ctx)
	check(t, errors.Join(listErr, conflictsErr))
}

func TestThirdDeviceThatJoinsDuringAnUploadWorksOnOtherNames(t *testing.T) {
	ctx, joiner := t.Context(), joinDuringUpload(t, "second", "third")
	if _, err := joiner.Stat(ctx, "films/none"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a name that nobody has gives %v", err)
	}
	if !joiner.put("films/new.log", "text").Entry.Ignored || joiner.put("films/new", "text").Entry.Ignored {
		t.Error("the rules are not followed")
	}
	joiner.put("papers/letter", "text")
	joiner.must(joiner.Remove(ctx, "papers", true))

	impatient := joiner.ForPrograms()
	_, statErr := impatient.Stat(ctx, "films/second")
	_, listErr := impatient.List(ctx, "films")
	_, removeErr := impatient.Remove(ctx, "films", true)
	for _, err := range []error{statErr, listErr, removeErr} {
		if !errors.Is(err, replica.ErrCatchingUp) {
			t.Errorf("an answer that leaves out the waiting file: %v", err)
		}
	}
}
