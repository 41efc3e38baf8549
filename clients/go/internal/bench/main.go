// Times "open a view, find a key, match 20 tags" on an eighth of the keys. benchmarks/attached.sh runs it.
package main

import (
	"fmt"
	"log"
	"math/rand"
	"os"
	"time"

	"tidemark"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	table := must(tidemark.Attach(os.Args[1], "default"))
	view, nothing := must(table.View()), must(tidemark.NewMatcher())
	var keys []string
	for shard := 0; shard < tidemark.Shards; shard += 8 {
		for _, entry := range must(view.Scan(shard, nothing)) {
			keys = append(keys, entry.Key)
		}
	}
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	names := []string{"seen", "clicks"}
	for _, tag := range must(view.Get(keys[0], nil)) {
		if len(names) < 20 && tag.Name != "seen" && tag.Name != "clicks" {
			names = append(names, tag.Name)
		}
	}
	matcher := must(tidemark.NewMatcher(names...))
	for _, batch := range []int{1, 16} {
		done, began := 0, time.Now()
		for ; done+batch <= len(keys); done += batch {
			view := must(table.View())
			var row tidemark.Row
			if batch == 1 {
				row = must(view.Get(keys[done], matcher))
			} else {
				row = must(view.GetAll(keys[done:done+batch], matcher))[0]
			}
			view.Close()
			if len(row) < 2 {
				log.Fatal("a row lacks its counters")
			}
		}
		fmt.Printf("go_by_%d_per_s=%.0f ", batch, float64(done)/time.Since(began).Seconds())
	}
	fmt.Println()
}
