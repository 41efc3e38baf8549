// Answers the commands that ReaderProcess, in the store's tests, describes.
package main

import (
	"bufio"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"log"
	"os"
	"strings"
	"testing"

	"tidemark"
)

var statuses = map[error]string{
	nil:                      "ok",
	tidemark.ErrNotReady:     "not-ready",
	tidemark.ErrNotHeld:      "not-held",
	tidemark.ErrExpired:      "expired",
	tidemark.ErrDiverged:     "diverged",
	tidemark.ErrIncompatible: "incompatible",
	tidemark.ErrInvalid:      "invalid",
}

var (
	out     = bufio.NewWriter(os.Stdout)
	table   *tidemark.Table
	view    = &tidemark.View{}
	matcher *tidemark.Matcher
)

func show(row tidemark.Row, matching bool) {
	if row == nil {
		fmt.Fprint(out, "none ")
		return
	}
	for _, tag := range row {
		if matching {
			fmt.Fprintf(out, "%d#", tag.Index)
		}
		if tag.Deadline == tidemark.Never {
			tag.Deadline = -1
		}
		fmt.Fprintf(out, "%x=%x@%d,", tag.Name, tag.Value, tag.Deadline)
	}
	fmt.Fprint(out, "; ")
}

func getEach(keys []string, only *tidemark.Matcher) error {
	for _, key := range keys {
		row, err := view.Get(key, only)
		if err != nil {
			return err
		}
		show(row, only != nil)
	}
	return nil
}

func showFloats(keys []string) error {
	into := make([]float32, 4)
	for _, key := range keys {
		count, err := view.Floats(key, matcher, into)
		if err != nil {
			return err
		}
		if testing.AllocsPerRun(10, func() { view.Floats(key, matcher, into) }) > 0 {
			log.Fatal("Floats allocates")
		}
		fmt.Fprintf(out, "%d:", count)
		if count > 0 && count <= len(into) {
			binary.Write(hex.NewEncoder(out), binary.LittleEndian, into[:count])
		}
		fmt.Fprint(out, " ")
	}
	return nil
}

func answer(command string, words []string) (err error) {
	switch command {
	case "attach":
		if table != nil {
			table.Close()
		}
		table, err = tidemark.Attach(os.Args[1], words[0])
	case "detach":
		table.Close()
	case "open":
		next, err := table.View()
		if err != nil {
			return err
		}
		if err := next.Reopen(); err != nil {
			return err
		}
		view.Close()
		view = next
		fmt.Fprintf(out, "%d %d %d ", view.Version, view.Position, view.Time())
	case "staleness":
		if staleness := view.Staleness(); staleness == tidemark.Unknown {
			fmt.Fprint(out, "-1 ")
		} else {
			fmt.Fprintf(out, "%d ", staleness.Milliseconds())
		}
	case "names":
		matcher, err = tidemark.NewMatcher(words...)
	case "slices":
		for i, key := range words {
			slice, _ := tidemark.SliceOf(key, i%64+1)
			fmt.Fprint(out, slice, " ")
		}
	case "scan":
		return table.Scan(nil, func(entry tidemark.Entry) error {
			fmt.Fprintf(out, "%x:", entry.Key)
			show(entry.Row, false)
			return nil
		})
	case "get":
		return getEach(words, nil)
	case "match":
		return getEach(words, matcher)
	case "floats":
		return showFloats(words)
	case "batch":
		var rows []tidemark.Row
		rows, err = view.GetAll(words, nil)
		for _, row := range rows {
			show(row, false)
		}
	}
	return err
}

func main() {
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 64<<20)
	for lines.Scan() {
		words := strings.Split(lines.Text(), " ")
		for i := 1; i < len(words); i++ {
			word, err := hex.DecodeString(words[i])
			if err != nil {
				log.Fatal(err)
			}
			words[i] = string(word)
		}
		fmt.Fprintln(out, statuses[answer(words[0], words[1:])])
		out.Flush()
	}
}
