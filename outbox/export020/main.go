// Export020 makes the folder of an outbox of release 0.2.0 ready for this release:
//
//	go run -C outbox/export020 . /var/lib/outbox
//
// It adds one file, which the outbox's next start converts. Release 0.2.0 cannot open the folder afterwards.
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/weirlog/weir/outbox/internal/firststore"
)

func main() {
	if len(os.Args) != 2 || !filepath.IsAbs(os.Args[1]) {
		fmt.Fprintln(os.Stderr, "give the full path of the outbox's folder")
		os.Exit(2)
	}
	if err := export(filepath.Join(os.Args[1], "store")); err != nil {
		fmt.Fprintf(os.Stderr, "outbox %s: %v\n", os.Args[1], err)
		os.Exit(1)
	}
	fmt.Println("The folder is ready for weir outbox.")
}

func export(path string) error {
	for _, name := range []string{firststore.ExportName, firststore.Barrier} {
		if _, err := os.Stat(filepath.Join(path, name)); err == nil {
			return nil
		}
	}
	s, err := open(path)
	if err != nil {
		return err
	}
	defer s.db.Close()
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	defer folder.Close()
	file, err := os.OpenFile(filepath.Join(path, "temporary.export"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(firststore.Write(file, s.Summary, s.rows()), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return errors.Join(os.Rename(file.Name(), filepath.Join(path, firststore.ExportName)), folder.Sync())
}
