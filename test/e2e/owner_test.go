//go:build linux

package e2e

import (
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"lockbox/internal/front/api"
)

// toFullDisk runs a command whose output cannot be written, and returns its status and complaint.
func toFullDisk(t *testing.T, n *node, args ...string) (int, string) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	must(t, err)
	defer full.Close()
	var complaint strings.Builder
	cmd := n.Command(t.Context(), args...)
	cmd.Stdout, cmd.Stderr = full, &complaint
	_ = cmd.Run()
	return cmd.ProcessState.ExitCode(), complaint.String()
}

func TestACommandWhoseOutputIsLostFails(t *testing.T) {
	w, a, _ := pair(t)
	a.Put("f", "x")
	for _, command := range []string{"phrase", "phrase --json", "invite", "ls", "ls -l", "history f", "status", "devices", "log"} {
		if status, complaint := toFullDisk(t, a, strings.Fields(command)...); status != 1 || !strings.Contains(complaint, "no space") {
			t.Errorf("%s exited %d, and said %q", command, status, complaint)
		}
	}
	if err := a.Command(t.Context(), "phrase").Run(); err == nil {
		t.Error("phrase succeeded with its output discarded")
	}
	a.Invite() // The old phrase still works.

	fresh := w.Node("fresh")
	if status, complaint := toFullDisk(t, fresh, "init", "--name", "fresh"); status != 1 || !strings.Contains(complaint, "--new-circle") {
		t.Errorf("init exited %d, and said %q", status, complaint)
	}
	fresh.Init("--new-circle")
}

func TestTheOldPhraseWorksUntilTheNewOneIsShown(t *testing.T) {
	_, a, b := pair(t)
	proposal, err := a.API.ProposePhrase(t.Context(), a.Phrase)
	must(t, err)
	a.Invite()
	if _, err := a.API.Invite(t.Context(), proposal.Phrase); !api.HasCode(err, api.CodeWrongPhrase) {
		t.Errorf("a phrase that was only proposed gave %v", err)
	}

	// A member that sleeps makes the command wait, and its user gives up.
	b.Pause()
	defer b.Resume()
	cmd := a.Command(t.Context(), "phrase")
	out, err := cmd.StdoutPipe()
	must(t, err)
	before := a.Status().Epoch
	must(t, cmd.Start())
	a.Await("has changed its phrase", func(s api.Status) bool { return s.Epoch != before })
	must(t, cmd.Process.Kill())
	printed, _ := io.ReadAll(out)
	_ = cmd.Wait()
	a.UsePhrase(regexp.MustCompile(`[a-z]{5}( [a-z]{5}){8}`).FindString(string(printed)))
	a.Invite()

	if _, err := a.API.ConfirmPhrase(t.Context(), proposal.Proposal); !api.HasCode(err, "changed") {
		t.Errorf("confirming an outdated proposal gave %v", err)
	}
}

func TestEvictingAgainSaysThatItSignedNothing(t *testing.T) {
	for _, key := range []string{"--keep-key", "--keep-key=false"} {
		t.Run(key, func(t *testing.T) {
			w, a, b, lost := trio(t)
			b.Run("evict", "gamma", "--yes")
			lost.Await("hears of its eviction", func(s api.Status) bool { return s.State == "evicted" })
			lost.Stop()
			w.Settle(a, b)
			if said := a.Run("evict", "gamma", "--yes"); !strings.Contains(said, "nothing was signed") {
				t.Errorf("with every member in reach it said %q", said)
			}

			a.Stop()
			lost.Join(b, key)
			b.Stop()
			a.Up()
			if r := a.Try(nil, "evict", "gamma", "--yes"); r.Status != 1 || !strings.Contains(r.Stderr, "beta in reach") {
				t.Errorf("on a device that missed its return: %+v", r)
			}
		})
	}
}

func TestAPhraseIsNotChangedAloneUnasked(t *testing.T) {
	w, a, b := pair(t)
	a.Stop()
	newcomer := w.Node("newcomer")
	newcomer.Join(b)
	b.Stop()
	a.Up()
	if r := a.Try(nil, "phrase"); r.Status != 2 || r.Stdout != "" || !strings.Contains(r.Stderr, "Not in reach: beta") {
		t.Errorf("alone: %+v", r)
	}

	b.Up()
	a.Await("hears of the join", func(s api.Status) bool { return len(s.Members) == 3 })
	if r := a.Try(nil, "phrase"); r.Status != 0 || !strings.Contains(r.Stderr, "Not in reach: newcomer") {
		t.Errorf("with one member in reach: %+v", r)
	}
	newcomer.Up()
	w.Settle(a, b, newcomer)
}

func TestStatusSaysWhenNoPhraseWorks(t *testing.T) {
	w, a, b := pair(t)
	apart(w, a, b, func() { a.Run("phrase", "--yes") }, func() { b.Run("phrase", "--yes") })
	if problems := strings.Join(a.Status().Problems, "\n"); !strings.Contains(problems, "no owner phrase that works") {
		t.Errorf("its problems are %q", problems)
	}
}
