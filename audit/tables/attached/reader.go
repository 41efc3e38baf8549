// As reader.py, through a matcher that has every name.
package main

import (
	"bufio"
	"encoding/json"
	"os"
	"strings"
	"time"

	"tidemark"
)

type object = map[string]any

var codes = map[error]string{tidemark.ErrNotReady: "not_ready", tidemark.ErrNotHeld: "not_held", tidemark.ErrExpired: "expired", tidemark.ErrDiverged: "diverged"}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func refusal(err error) object {
	if code, known := codes[err]; known {
		return object{"error": code}
	}
	return object{"error": err.Error()}
}

func read(table *tidemark.Table, matcher *tidemark.Matcher, hold time.Duration, keys []string) object {
	view, err := table.View()
	if err != nil {
		return refusal(err)
	}
	defer view.Close()
	time.Sleep(hold)
	found, err := view.GetAll(keys, matcher)
	if err != nil {
		return refusal(err)
	}
	rows := map[string]map[string][]any{}
	for i, key := range keys {
		rows[key] = nil
		if found[i] != nil {
			rows[key] = map[string][]any{}
		}
		for _, tag := range found[i] {
			rows[key][tag.Name] = []any{tag.Value, nil}
			if tag.Deadline != tidemark.Never {
				rows[key][tag.Name][1] = tag.Deadline
			}
		}
	}
	answer := object{"rows": rows, "version": view.Version, "position": view.Position, "time": view.Time(), "staleness_ms": nil}
	if staleness := view.Staleness(); staleness != tidemark.Unknown {
		answer["staleness_ms"] = staleness.Milliseconds()
	}
	return answer
}

func main() {
	tables := map[string]*tidemark.Table{}
	matcher := must(tidemark.NewMatcher("t2", "id", "n0", "t0", "unused", "t1", "n1"))
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.Fields(lines.Text())
		if tables[words[0]] == nil {
			tables[words[0]] = must(tidemark.Attach(os.Args[1], words[0]))
		}
		answer := read(tables[words[0]], matcher, must(time.ParseDuration(words[1]+"ms")), words[2:])
		must(os.Stdout.Write(append(must(json.Marshal(answer)), '\n')))
	}
}
