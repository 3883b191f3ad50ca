// Package bench times the lockbox program from outside: separate processes on
// their default settings, driven through the command line and the local API.
// Syncthing and the bare machine do the same work in the same run. A figure is
// reported only after the bytes that arrived have been compared with the bytes
// that were sent.
//
// A row is one scenario. It owns a scratch directory and every process that it
// starts, and records figures. Rows need Linux.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"
)

// Options says what to time and under which conditions.
type Options struct {
	Lockbox        string // the program under test
	Syncthing      string // empty to leave Syncthing out
	SyncthingLarge string // for the rows with large files; empty for the same one
	Dir            string // where homes and data go
	MemoryDir      string // the same for large files, which one disk would throttle
	Rows           []string
	Seed           uint64
	Scale          float64       // multiplies counts and sizes; goals hold only at 1
	Cores          int           // confines every timed program to this many cores; 0 for all
	FsyncDelay     time.Duration // added to every fsync of every timed program
	ProfileDir     string        // if set, receives profiles of each device in each timed part
	Progress       io.Writer
}

type row struct {
	name  string
	run   func(*session) error
	extra bool // too long or too large to run unless named
}

var rows = []row{
	{name: "save", run: singleSave},
	{name: "save-import", run: saveDuringImport},
	{name: "save-transfer", run: saveDuringTransfer},
	{name: "save-rewrap", run: saveDuringRewrap},
	{name: "save-join", run: saveDuringJoin},
	{name: "save-frozen", run: saveWithFrozenPeer},
	{name: "save-death", run: saveAsPeerDies},
	{name: "small", run: smallFiles},
	{name: "small-four", run: smallFilesOnFour},
	{name: "mixed", run: mixedFiles},
	{name: "large", run: largeFiles},
	{name: "again", run: unchangedPuts},
	{name: "edit", run: oneByteEdit},
	{name: "rewrap", run: func(s *session) error { return rewrap(s, usualFolder, 1) }},
	{name: "rewrap-heavy", run: func(s *session) error { return rewrap(s, heavyFolder, 6) }},
	{name: "catch-up", run: catchUp},
	{name: "link", run: newDeviceOverLink},
	{name: "path-demand", run: readsOnDemand},
	{name: "path-sources", run: readsFromSeveral},
	{name: "path-save", run: savesOverPaths},
	{name: "path-wifi", run: onWiFi},
	{name: "path-transfer", run: transferOverPaths},
	{name: "path-crowd", run: transferInCrowd},
	{name: "path-drop", run: transferAsRateDrops},
	{name: "path-vanish", run: savesAsPeerVanishes},
	{name: "path-heal", run: logAfterHeal},
	{name: "path-relay", run: savesThroughRelay},
	{name: "path-depot-save", run: nearAndFar((*regions).deposits)},
	{name: "path-depot-wake", run: sittingsDown},
	{name: "path-depot-naps", run: shortWakings},
	{name: "path-depot-lost", run: lostHubs},
	{name: "path-depot-busy", run: busyHub},
	{name: "idle", run: idle},
	{name: "path-drawn", run: onDrawnPaths, extra: true},
	{name: "path-rescue", run: rescueRow, extra: true},
	{name: "days-office", run: officeWorker.play, extra: true},
	{name: "days-photos", run: photographer.play, extra: true},
	{name: "days-films", run: filmEditor.play, extra: true},
	{name: "days-research", run: researcher.play, extra: true},
	{name: "room-file", run: threeQuotas(1), extra: true},
	{name: "room-import", run: threeQuotas(60), extra: true},
	{name: "room-rename", run: taggedPhotos, extra: true},
	{name: "room-away", run: longAway, extra: true},
	{name: "room-third", run: thirdDevice, extra: true},
	{name: "wide", run: func(s *session) error { return everyCommand(s, s.smallTree("folder", usualFolder)) }, extra: true},
	{name: "wide-heavy", run: func(s *session) error { return everyCommand(s, s.smallTree("folder", heavyFolder)) }, extra: true},
	{name: "wide-lived", run: func(s *session) error { return livedIn(s, usualFolder) }, extra: true},
	{name: "wide-lived-heavy", run: func(s *session) error { return livedIn(s, heavyFolder) }, extra: true},
	{name: "wide-million", run: func(s *session) error { return everyCommand(s, s.millionTree()) }, extra: true},
	{name: "million", run: millionFiles, extra: true},
	{name: "full", run: fullFolder, extra: true},
	{name: "full-join", run: joinToFullFolder, extra: true},
}

// The number of files in a usual folder and in a heavy one.
const (
	usualFolder = 20_000
	heavyFolder = 200_000
)

// Rows returns the names of the rows that run by default, and of the others.
func Rows() (usual, extra []string) {
	for _, r := range rows {
		if r.extra {
			extra = append(extra, r.name)
		} else {
			usual = append(usual, r.name)
		}
	}
	return usual, extra
}

// Run runs the chosen rows. A row that fails is listed in the report, with
// none of its figures, and the rest still run.
func Run(ctx context.Context, o Options) (*Report, error) {
	usual, extra := Rows()
	if len(o.Rows) == 0 {
		o.Rows = usual
	}
	if err := o.check(append(usual, extra...)); err != nil {
		return nil, err
	}
	report := newReport(o)
	for _, r := range rows {
		if !slices.Contains(o.Rows, r.name) {
			continue
		}
		fmt.Fprintf(o.Progress, "%s...\n", r.name)
		s := &session{Options: o, row: r.name}
		err := s.run(ctx, r.run)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		report.add(r.name, s.figures, err)
	}
	return report, nil
}

func (o *Options) check(known []string) error {
	if runtime.GOOS != "linux" {
		return errors.New("the benchmarks need Linux")
	}
	if o.Scale <= 0 {
		return errors.New("the scale must be above zero")
	}
	for _, name := range o.Rows {
		if !slices.Contains(known, name) {
			return fmt.Errorf("no row is called %q: choose from %s", name, strings.Join(known, ", "))
		}
	}
	if o.SyncthingLarge == "" {
		o.SyncthingLarge = o.Syncthing
	}
	for _, program := range []string{o.Lockbox, o.Syncthing, o.SyncthingLarge} {
		if _, err := exec.LookPath(program); program != "" && err != nil {
			return err
		}
	}
	return nil
}
