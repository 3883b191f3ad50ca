package cli

import (
	"cmp"
	"context"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

// Each script passes the words so far to completeCmd, and offers local files
// when that has nothing to say.
var completionScripts = map[string]string{
	"bash": `_lockbox() {
	local word
	COMPREPLY=()
	while IFS= read -r word; do
		[[ $word == */ ]] && compopt -o nospace 2>/dev/null
		COMPREPLY+=("$(printf %q "$word")")
	done < <(lockbox complete -- "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null)
}
complete -o default -F _lockbox lockbox
`,
	"zsh": `#compdef lockbox
_lockbox() {
	local -a found
	found=(${(f)"$(lockbox complete -- "${(@Q)words[2,CURRENT]}" 2>/dev/null)"})
	(( $#found )) || { _files; return }
	compadd -S '' -- ${(M)found:#*/}
	compadd -- ${found:#*/}
}
if [[ $funcstack[1] == _lockbox ]]; then _lockbox "$@"; else compdef _lockbox lockbox; fi
`,
	"fish": `function __lockbox
	set -l current (commandline -ct)
	set -l found (lockbox complete -- (commandline -opc)[2..] "$current" 2>/dev/null)
	if set -q found[1]
		printf '%s\n' $found
	else
		__fish_complete_path "$current"
	end
end
complete -c lockbox -f -a '(__lockbox)'
`,
}

type completionCmd struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"One of bash, zsh and fish."`
}

func (c *completionCmd) Run(e *env) error {
	_, err := io.WriteString(e.stdout, completionScripts[c.Shell])
	return err
}

type completeCmd struct {
	Words []string `arg:""`
}

func (c *completeCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	typed := c.Words[len(c.Words)-1]
	words, value := expected(newParser(new(root)).Model.Node, c.Words[:len(c.Words)-1], typed)
	if value != nil {
		words = e.valuesOf(ctx, client, value, typed)
	}
	for _, word := range words {
		if strings.HasPrefix(word, typed) && text.Safe(word) == word {
			e.printf("%s", word)
		}
	}
	return nil
}

// expected says what may follow some words: one of a list, or a value.
func expected(node *kong.Node, before []string, typed string) (words []string, value *kong.Value) {
	arguments := 0
	for _, word := range before {
		flags := slices.Concat(node.AllFlags(true)...)
		flag := slices.IndexFunc(flags, func(f *kong.Flag) bool { return "--"+f.Name == word && !f.IsBool() })
		child := slices.IndexFunc(node.Children, func(n *kong.Node) bool { return n.Name == word })
		switch {
		case value != nil:
			value = nil
		case flag >= 0:
			value = flags[flag].Value
		case child >= 0:
			node = node.Children[child]
		case word == "-" || !strings.HasPrefix(word, "-"):
			arguments++
		}
	}
	switch last := len(node.Positional) - 1; {
	case value != nil:
	case strings.HasPrefix(typed, "-"):
		for _, flag := range slices.Concat(node.AllFlags(true)...) {
			words = append(words, "--"+flag.Name)
		}
	case last >= 0:
		value = node.Positional[min(arguments, last)]
	default:
		for _, child := range node.Children {
			if !child.Hidden {
				words = append(words, child.Name)
			}
		}
	}
	return words, value
}

// valuesOf offers nothing that a device which is not running would have to say.
func (e *env) valuesOf(ctx context.Context, client *api.Client, value *kong.Value, typed string) (words []string) {
	switch {
	case value.Enum != "":
		return value.EnumSlice()
	case value.Tag.Has("folder"):
		dir, _ := path.Split(typed)
		meant, err := e.folderPath(ctx, cmp.Or(dir, "."))
		if err != nil {
			return nil
		}
		entries, _ := client.List(ctx, meant, false)
		for _, entry := range entries {
			word := dir + path.Base(entry.ExactPath())
			if entry.Type == "dir" {
				word += "/"
			}
			words = append(words, word)
		}
	case value.Name == "name-or-id", value.Name == "device" && value.Flag != nil:
		devices, _ := client.Devices(ctx)
		for _, d := range devices {
			if d.Label == d.Name {
				words = append(words, d.Name)
			} else { // Commands refuse a name that two devices have.
				words = append(words, text.ShortID(d.ID))
			}
		}
	}
	return words
}
