package blindfs_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"strings"

	"github.com/blindfs/blindfs"
)

func Example() {
	ctx := context.Background()
	client, err := blindfs.Connect(ctx, "") // reads the file that BLINDFS_CONFIG names
	if err != nil {
		log.Panic(err)
	}
	defer client.Close()
	volume, err := client.Volume(ctx, "")
	if err != nil {
		log.Panic(err)
	}

	file, err := volume.Create(ctx, "/greeting.txt")
	if err != nil {
		log.Panic(err)
	}
	defer file.Close()
	if _, err := fmt.Fprintln(file, "hello, world"); err != nil {
		log.Panic(err)
	}
	if _, err := file.WriteAt([]byte("blind"), 7); err != nil {
		log.Panic(err)
	}
	if _, err := volume.Get(ctx, "/greeting.txt", os.Stdout); err != nil {
		log.Panic(err)
	}

	_, err = volume.Stat(ctx, "/missing")
	fmt.Println(errors.Is(err, fs.ErrNotExist))
	// Output:
	// hello, blind
	// true
}

func ExampleFile_Append() {
	ctx := context.Background()
	volume, disconnect := createExampleVolume(ctx)
	defer disconnect()

	file, err := volume.OpenFile(ctx, "/audit.log", os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		log.Panic(err)
	}
	defer file.Close()
	for _, record := range []string{"opened\n", "closed\n"} {
		offset, err := file.Append([]byte(record))
		if err != nil {
			log.Panic(err)
		}
		fmt.Println(offset)
	}
	// Output:
	// 0
	// 7
}

func ExampleFile_Pin() {
	ctx := context.Background()
	volume, disconnect := createExampleVolume(ctx)
	defer disconnect()
	if err := volume.WriteFile(ctx, "/ledger", []byte("balance: 100\n"), 0o644); err != nil {
		log.Panic(err)
	}

	file, err := volume.Open(ctx, "/ledger")
	if err != nil {
		log.Panic(err)
	}
	defer file.Close()
	snapshot, err := file.Pin()
	if err != nil {
		log.Panic(err)
	}
	defer snapshot.Close()
	if err := volume.Truncate(ctx, "/ledger", 0); err != nil {
		log.Panic(err)
	}
	if _, err := snapshot.WriteTo(os.Stdout); err != nil {
		log.Panic(err)
	}
	// Output: balance: 100
}

func ExampleVolume_FS() {
	ctx := context.Background()
	volume, disconnect := createExampleVolume(ctx)
	defer disconnect()
	if err := volume.MkdirAll(ctx, "/filings/2026", 0o755); err != nil {
		log.Panic(err)
	}
	if _, err := volume.Put(ctx, "/filings/2026/brief.txt", strings.NewReader("..."), blindfs.PutOptions{}); err != nil {
		log.Panic(err)
	}

	fmt.Println(fs.Glob(volume.FS(ctx), "filings/*/*.txt"))
	// Output: [filings/2026/brief.txt] <nil>
}
