package identity

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zalando/go-keyring"

	"lockbox/internal/base/disk"
)

func mustSeal(t testing.TB, s Secret) []byte {
	t.Helper()
	sealed, err := Seal(s, []byte("keys"))
	if err != nil {
		t.Fatal(err)
	}
	return sealed
}

func mustOpen(t *testing.T, s Secret, sealed []byte) {
	t.Helper()
	if plain, err := Open(s, sealed); err != nil || string(plain) != "keys" {
		t.Fatalf("Open = %q, %v", plain, err)
	}
}

// typing returns a user who gives these answers and then goes away.
func typing(answers ...string) Secret {
	return &secret{source: user{User: User{Ask: func(string) ([]byte, error) {
		if len(answers) == 0 {
			return nil, errors.New("no terminal")
		}
		a := answers[0]
		answers = answers[1:]
		return []byte(a), nil
	}}}}
}

func TestOnlyTheRightSecretOpens(t *testing.T) {
	secrets := []func() Secret{
		func() Secret { return RawKey([32]byte{1}) },
		func() Secret { return RawKey([32]byte{2}) },
		func() Secret { return Passphrase([]byte("one")) },
		func() Secret { return Passphrase([]byte("two")) },
	}
	for i, sealer := range secrets {
		sealed := mustSeal(t, sealer())
		for j, opener := range secrets {
			if i == j {
				mustOpen(t, opener(), sealed)
			} else if _, err := Open(opener(), sealed); !errors.Is(err, ErrLocked) {
				t.Errorf("secret %d on the file of %d: %v", j, i, err)
			}
		}
	}
}

func TestEveryByteIsAuthenticated(t *testing.T) {
	sealed := mustSeal(t, RawKey([32]byte{1}))
	for i := range sealed {
		changed := bytes.Clone(sealed)
		changed[i] ^= 1
		if _, err := Open(RawKey([32]byte{1}), changed); err == nil {
			t.Errorf("opened with byte %d changed", i)
		}
	}
	sealed[len(sealMagic)]++
	if _, err := Open(RawKey([32]byte{1}), sealed); err == nil || !strings.Contains(err.Error(), "newer") {
		t.Errorf("a newer format gave %v", err)
	}
}

func TestUnlockPrefersFileThenKeyringThenPrompt(t *testing.T) {
	keyring.MockInit()
	file := filepath.Join(t.TempDir(), "unlock")
	if err := os.WriteFile(file, []byte("what she typed\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv(UnlockFileVar, file)
	mustOpen(t, typing("what she typed"), mustSeal(t, Unlock(User{})))

	inKeyring := mustSeal(t, typing())
	mustOpen(t, typing(), inKeyring)

	keyring.MockInitWithError(errors.New("no keyring"))
	if _, err := Open(typing(), inKeyring); err == nil || !strings.Contains(err.Error(), "keyring") {
		t.Errorf("without its keyring: %v", err)
	}
	asked := typing("what she typed", "what she typed")
	mustSeal(t, asked)
	mustOpen(t, Unlock(User{}), mustSeal(t, asked))
	for _, answers := range [][]string{{}, {""}, {"what she typed", "what he typed"}, {"a", "a"}} {
		if _, err := Seal(typing(answers...), nil); err == nil {
			t.Errorf("sealed with answers %q", answers)
		}
	}
}

func TestKeysRoundTrip(t *testing.T) {
	home, s := disk.Dir(t.TempDir()), RawKey([32]byte{1})
	if _, err := Load(home, KeysFile, s); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("empty home: %v", err)
	}
	k, err1 := Generate(rand.Reader, "laptop")
	old, err2 := Generate(rand.Reader, "old")
	k.OldKEM = old.KEMs()
	if err := errors.Join(err1, err2, k.Save(home, KeysFile, s)); err != nil {
		t.Fatal(err)
	}
	got, err := Load(home, KeysFile, s)
	if err != nil {
		t.Fatal(err)
	}
	if !got.Sign.Equal(k.Sign) || got.ID != k.ID || got.Tenure != k.Tenure || got.ChunkSecret != k.ChunkSecret || got.Name != k.Name ||
		!bytes.Equal(got.KEM.PublicKey().Bytes(), k.KEM.PublicKey().Bytes()) ||
		!bytes.Equal(got.OldKEM[0].PublicKey().Bytes(), old.KEM.PublicKey().Bytes()) {
		t.Error("the keys came back different")
	}
	if raw, _ := disk.ReadFile(home, KeysFile); bytes.Contains(raw, k.Sign.Seed()) || bytes.Contains(raw, []byte(k.Name)) {
		t.Error("the key file holds plaintext")
	}
}

// If a missing unlock file looked like missing keys, init would replace them.
func TestMissingUnlockFileIsNotAnEmptyHome(t *testing.T) {
	home := disk.Dir(t.TempDir())
	k, err := Generate(rand.Reader, "laptop")
	if err = errors.Join(err, k.Save(home, KeysFile, Passphrase([]byte("p")))); err != nil {
		t.Fatal(err)
	}
	t.Setenv(UnlockFileVar, filepath.Join(t.TempDir(), "absent"))
	if _, err := Load(home, KeysFile, Unlock(User{})); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Load = %v", err)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(mustSeal(f, RawKey([32]byte{1})))
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if plain, err := Open(RawKey([32]byte{1}), sealed); err == nil && string(plain) != "keys" {
			t.Errorf("opened a forgery: %q", plain)
		}
	})
}

func FuzzParseKeys(f *testing.F) {
	k, err := Generate(rand.Reader, "laptop")
	if err != nil {
		f.Fatal(err)
	}
	plain, _ := k.marshal()
	f.Add(plain)
	f.Fuzz(func(t *testing.T, plain []byte) {
		k, err := parseKeys(plain)
		if err != nil {
			return
		}
		again, err := k.marshal()
		if err != nil {
			t.Fatal(err)
		}
		if k2, err := parseKeys(again); err != nil || k2.ID != k.ID || len(k2.OldKEM) != len(k.OldKEM) {
			t.Errorf("accepted keys do not survive a save: %v", err)
		}
	})
}

func TestOnlyANewPassphraseMustBeStrong(t *testing.T) {
	for passphrase, strong := range map[string]bool{
		"a": false, "Tr0ub4dor&3": false, "пароль7": false, "a            ": false, "aaaaaaaaaaaaaaaa": false,
		"1234567890123456": false, "passwordpassword": false, "abcdefghijklmnop": false,
		"tram oak velvet nine": true, "9f41c07be25d": true, "\xff\x80\xf3\x91\xfa\xa7\xfd\x85\xf8\x99\xf6\xb0": true,
	} {
		if err := checkStrength([]byte(passphrase)); (err == nil) != strong {
			t.Errorf("%q: %v", passphrase, err)
		}
	}
	t.Setenv(UnlockFileVar, "")
	old := typing("a")
	mustOpen(t, old, mustSeal(t, Passphrase([]byte("a"))))
	mustSeal(t, old)
}
