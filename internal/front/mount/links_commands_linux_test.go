package mount_test

import "testing"

func TestRestoreGivesBackEachNameOfALinkedFile(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir -p d/sub; printf 1 > f; ln f d/f; printf 2 > d/sub/g; ln d/sub/g g; touch d/h; ln d/h d/h2; printf 3 > d/h`)
	sync(a, b)
	a.sh(`rm -r d; printf 1 >> f`)
	sync(a, b)
	b.Run("restore", "d")
	sync(a, b)
	for name, content := range map[string]string{"f": "11", "d/f": "1", "g": "2", "d/sub/g": "2", "d/h": "3", "d/h2": "3"} {
		a.expect(name, content)
		b.expectApart(content, name)
	}
}
