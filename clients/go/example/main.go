// Prints a row: go run ./example /dev/shm/tidemark users user-17
package main

import (
	"fmt"
	"log"
	"os"
	"time"

	"tidemark"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: example FOLDER TABLE KEY")
	}
	table, err := tidemark.Attach(os.Args[1], os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	defer table.Close()
	view, err := table.View()
	if err != nil {
		log.Fatal(err)
	}
	defer view.Close()
	row, err := view.Get(os.Args[3], nil)
	if err != nil {
		log.Fatal(err)
	}

	if view.Staleness() > 5*time.Second {
		fmt.Println("may be stale")
	}
	if row == nil {
		fmt.Println("no row")
	}
	for _, tag := range row {
		fmt.Printf("%s=%s\n", tag.Name, tag.Value)
	}
}
