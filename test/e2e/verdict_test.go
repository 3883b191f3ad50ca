//go:build linux

package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/front/api"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/storage/sidecar"
	"lockbox/test/proctest"
)

// wantVerdict waits until the first line of `status` starts and goes on as given.
func wantVerdict(w *proctest.World, n *node, start string, parts ...string) {
	w.Eventually("the verdict is "+start, func() error {
		line, _, _ := strings.Cut(n.Run("status"), "\n")
		ok := strings.HasPrefix(line, start) && n.Status().Safe == strings.HasPrefix(start, "Safe")
		for _, part := range parts {
			ok = ok && strings.Contains(line, part)
		}
		if !ok {
			return fmt.Errorf("it is %q, want %q in it", line, parts)
		}
		return nil
	})
}

func wantDiagnosis(t *testing.T, n *node, cause string) {
	t.Helper()
	if r := n.Try(nil, "doctor"); r.Status != 1 || !strings.Contains(r.Stdout, cause) || strings.Contains(r.Stdout, "Nothing is wrong") {
		t.Errorf("doctor exits with %d, and says %q", r.Status, r.Stdout)
	}
}

func TestNotSafeUntilSomeoneElseHasTheEviction(t *testing.T) {
	w, a, b, lost := trio(t)
	everywhere(t, a, "f", "x")
	b.Stop()
	a.Run("evict", "gamma", "--yes")
	lost.Await("has heard, which is no help", evicted)
	wantVerdict(w, a, "Not safe", "eviction of gamma")
	a.Kill()
	a.Up()
	wantVerdict(w, a, "Not safe", "eviction of gamma")
	wantDiagnosis(t, a, "eviction of gamma")

	b.Up()
	wantVerdict(w, a, "Safe")
	b.Stop()
	a.Stop()
	a.Up()
	wantVerdict(w, a, "Safe")
	a.Run("phrase", "--yes")
	wantVerdict(w, a, "Not safe", "new phrase")
}

func TestEvictionIsSafeOnceAHubHasIt(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	org := w.Org(1)
	devices := org.Circle("ann", "alpha", "beta", "gamma")
	a := devices[0]
	for _, n := range []*node{devices[1], devices[2], org.Hubs[0]} {
		n.Stop()
	}
	a.Run("evict", "gamma", "--yes")
	wantVerdict(w, a, "Not safe", "eviction of gamma")
	org.Hubs[0].Up()
	wantVerdict(w, a, "Safe")
	if out := a.Run("status"); !strings.Contains(out, "beta may not have heard") {
		t.Errorf("status says %q", out)
	}
}

func TestVerdictNamesAnAbsentHolder(t *testing.T) {
	w, a, b, gone := trio(t)
	wantVerdict(w, a, "Safe", "the folder is empty")
	b.Stop()
	wantVerdict(w, a, "Safe", "a member that is offline may have some")
	a.Put("f", "x")
	gone.Kill()
	a.Stop()
	clock := upWithClock(t, w, a, 3*time.Hour+time.Minute)
	wantVerdict(w, a, "Safe", "1 file is on gamma", "last heard from 3 hours ago")
	clock.Add(int64(10 * 24 * time.Hour))
	wantVerdict(w, a, "Not sure", "1 file is on gamma", "last heard from 10 days ago")
	wantDiagnosis(t, a, "1 file is on gamma")
}

func TestVerdictNamesAFullPeer(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	roomy, full := w.Circle("roomy")[0], w.Node("cramped")
	full.LimitDisk(16 << 20)
	full.Join(roomy)
	full.Up()
	w.Settle(roomy, full)
	roomy.Save("video", proctest.Random(32<<20))
	wantVerdict(w, roomy, "Not synced", "The disk of cramped is full")
	wantDiagnosis(t, roomy, "The disk of cramped is full")
}

// lengthenLog has a stopped device admit and evict others until its log is that long.
func lengthenLog(t *testing.T, w *proctest.World, n *node, phrase string, records int) {
	t.Helper()
	keys, home := keysOf(t, w, n), disk.Dir(n.Home)
	owner, err := circle.OwnerKey(phrase)
	must(t, err)
	log, err := sidecar.ReadLog(home, keys.Circle)
	must(t, err)
	add := func(body circle.Body, signers ...ed25519.PrivateKey) {
		body.Circle, body.Parents, body.Member, body.Owner = log.ID(), log.Heads(), keys.ID, org.KeyOf(owner)
		log, err = log.Add(&circle.Draft{Body: body}, append(signers, keys.Sign, owner)...)
		must(t, err)
	}
	for log.Len() < records {
		_, key, err := ed25519.GenerateKey(rand.Reader)
		must(t, err)
		add(circle.Body{Kind: circle.Join, Subject: circle.IDOf(key), Name: "spare", KEM: keys.KEM.PublicKey().Bytes()}, key)
		add(circle.Body{Kind: circle.Evict, Subject: circle.IDOf(key)})
	}
	must(t, sidecar.WriteLog(home, log))
}

// newPhrase replaces a circle's phrase, and returns the new one.
func newPhrase(w *proctest.World, devices ...*node) string {
	var change api.MembershipChange
	devices[0].JSON(&change, "phrase")
	for _, n := range devices {
		n.UsePhrase(change.Phrase)
	}
	w.Settle(devices...)
	return change.Phrase
}

func TestLongLogRefusesJoinsButNoEviction(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	devices := w.Circle("alpha", "lost")
	a, lost, full := devices[0], devices[1], w.Node("full")
	full.LimitDisk(16 << 20)
	full.Join(a)
	full.Up()
	phrase := newPhrase(w, a, lost, full)
	a.Stop()
	lengthenLog(t, w, a, phrase, circle.MaxSponsored+2)
	a.Up()
	w.Settle(a, lost, full)
	wantFailure(t, a.Try(nil, "invite"), 1, "log has its limit")

	// The log is now far larger than the index, and the reserve must hold it too.
	w.Eventually("the reserve has grown", func() error {
		if full.Exec("find", full.Home+"/store/reserve", "-size", "+1024k") == "" {
			return fmt.Errorf("it is %s", full.Exec("ls", "-l", full.Home+"/store/reserve"))
		}
		return nil
	})
	full.Exec("sh", "-c", `cat /dev/zero >"$0/filler" || true`, full.Home)
	full.Run("evict", "lost", "--yes", "--wait")
	w.Settle(a, full)
}

func TestMembersThatDisagreeSaySo(t *testing.T) {
	w, a, b := pair(t)
	phrase := newPhrase(w, a, b)
	a.Stop()
	lengthenLog(t, w, a, phrase, circle.MaxStanding+8)
	a.Up()
	for _, n := range []*node{a, b} {
		n.Await("says that the logs differ", func(s api.Status) bool {
			return strings.Contains(strings.Join(s.Problems, " "), "do not agree on who is a member")
		})
		wantDiagnosis(t, n, "do not agree")
	}
}

func TestTypoInThePhraseNamesTheWord(t *testing.T) {
	w, a, b := pair(t)
	words := strings.Fields(newPhrase(w, a, b))
	words[3] = words[3][:1] + map[bool]string{true: "i", false: "a"}[words[3][1] == 'a'] + words[3][2:]
	a.UsePhrase(strings.Join(words, " "))
	wantFailure(t, a.Try(nil, "evict", "beta", "--yes"), 1, "word 4")
}

func TestARepeatedRemovalWaitsForTheFirst(t *testing.T) {
	w, a, b := pair(t)
	a.Put("dir/file", "text")
	w.Settle(a, b)
	b.Stop()
	a.Run("rm", "-f", "never-there", "nor/this")
	for range 2 {
		wantFailure(t, a.Try(nil, "rm", "-f", "dir/file", "--timeout=100ms"), 3, "saved on this device")
	}
	b.Up()
	w.Settle(a, b)
	a.Run("rm", "-f", "dir/file")
}
