package disk

import "errors"

// RemoveMatching removes the unwanted files, as far as it can. The caller syncs the folder if it must.
func RemoveMatching(fs FS, unwanted func(name string) bool) error {
	names, err := fs.List()
	for _, name := range names {
		if unwanted(name) {
			err = errors.Join(err, fs.Remove(name))
		}
	}
	return err
}
