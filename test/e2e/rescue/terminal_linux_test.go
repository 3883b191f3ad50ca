package rescue

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestARescueAsksWhatIsLost(t *testing.T) {
	c := newCompany(t, 1, "laptop", "desktop", "tablet")
	for _, d := range c.devices {
		d.Stop()
	}
	c.desk.Run("admin", "evict", "ada", "tablet", "--yes")
	rescue := c.machine("fresh").Command(t.Context(), "rescue", "--org", c.Hubs[0].Addr, "--user", "ada", "--name", "fresh")
	terminal := exec.CommandContext(t.Context(), "script", "--quiet", "--return", "--command", strings.Join(rescue.Args, " "), os.DevNull)
	terminal.Env = rescue.Env
	typed, err := terminal.StdinPipe()
	c.check(err)
	shown, err := terminal.StdoutPipe()
	c.check(err)
	c.check(terminal.Start())

	question := regexp.MustCompile(`(?s)(\d{4}-\d{4})\r\n$|Is (\w+) .*\[y/N\] $|(Evict .*)\[y/N\] $|When did .*(now|none): $`)
	answers, times := map[string]string{"laptop": "y", "desktop": ""}, []string{"yesterday", "now"}
	var screen, all string
	for in := bufio.NewReader(shown); ; {
		char, _, err := in.ReadRune()
		if err != nil {
			break
		}
		screen, all = screen+string(char), all+string(char)
		m, answer := question.FindStringSubmatch(screen), "y"
		switch {
		case m == nil:
			continue
		case m[1] != "":
			c.check(c.approve(m[1]))
			screen = ""
			continue
		case m[2] != "":
			answer = answers[m[2]]
		case m[4] == "none":
			answer = "skip"
		case m[4] == "now":
			answer, times = times[0], times[1:]
		}
		_, err = io.WriteString(typed, answer+"\n")
		c.check(err)
		screen = ""
	}
	if err := terminal.Wait(); err != nil {
		t.Fatalf("%v: %s", err, all)
	}
	c.says(all, `"yesterday" is not a time`, "Evict laptop?", "Evicted laptop", "Nothing was taken from tablet")
	c.has("desktop member, fresh member, laptop evicted, tablet evicted")
}
