package web

import (
	"os"
	"os/exec"
	"testing"

	"lockbox/test/proctest"
)

func TestSetUpClaimsOnlyWhatHolds(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := newUser(t, w, "ada")
	refuses, err := exec.LookPath("false")
	check(t, err)
	check(t, os.Remove(w.Path("ada/bin/systemctl")))
	check(t, os.Symlink(refuses, w.Path("ada/bin/systemctl")))
	laptop.Env = append(laptop.Env, "LOCKBOX_UNLOCK_FILE="+w.Path("unlock"))

	b := launch(t, w, "ada", laptop)
	phrase := b.writeDownPhrase()
	b.eval(`setTimeout(() => history.back()); ""`)
	b.sees("This is a new phrase", "Either will do")
	b.press("I have written it down")
	b.retype("Owner phrase", phrase)
	b.press("Set up")
	b.sees("is ready", "service manager did not take it")
	b.lacks("starts when you log in")

	check(t, os.Remove(w.Path("ada/opened")))
	laptop.Run("down")
	elsewhere := w.Path("ada/Elsewhere")
	laptop.Up("--mount", elsewhere)
	b = launch(t, w, "ada", laptop)
	b.open("ready")
	b.sees("is not set to start when you log in", elsewhere)
	b.press("Go to the overview")
	b.press("Stop it")
	b.until(`document.getElementById("folder")?.value ?? ""`, elsewhere)
	laptop.Exited()
}

func TestTheOwnerPhraseIsNoPassphrase(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := newUser(t, w, "ada")
	laptop.Env = append(laptop.Env, "LOCKBOX_UNLOCK_FILE=")
	b := launch(t, w, "ada", laptop)
	phrase := b.writeDownPhrase()
	b.retype("Owner phrase", phrase)
	b.refused("choose a passphrase below")
	b.retype("Choose a passphrase", phrase)
	b.retype("Type it again", phrase)
	b.refused("that is an owner phrase")
}
