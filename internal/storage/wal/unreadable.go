package wal

import "slices"

func (r *recovery) getReadError() error {
	for _, file := range r.files {
		if file.readErr != nil {
			return file.readErr
		}
	}
	return nil
}

// removeUnreadableFiles returns their error unless end is proven, because one of them may continue the
// log. The removal is durable before the next write, whose segment number may be that of a torn tail in them.
func (r *recovery) removeUnreadableFiles(end End) error {
	config := r.log.config
	if err := r.getReadError(); err == nil || config.IsEndProven == nil || !config.IsEndProven(end) {
		return err
	}
	for _, file := range r.files {
		if file.readErr != nil {
			if err := config.FS.Remove(r.log.getSlotPath(file.slot)); err != nil {
				return err
			}
		}
	}
	r.files = slices.DeleteFunc(r.files, func(file *foundFile) bool { return file.readErr != nil })
	return config.FS.SyncDirectory(config.Directory)
}
