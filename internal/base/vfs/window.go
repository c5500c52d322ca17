package vfs

// readaheadBytes is how far a Window reads beyond what was requested.
const readaheadBytes = 4 << 20

// Window reads files sequentially, with large aligned reads into reused buffers.
// Direct I/O has no kernel readahead, so the next part of a file that exceeds
// readaheadBytes is read in a goroutine. The zero value is ready for Reset.
type Window struct {
	file      File
	fileBytes int64
	buffer    []byte
	// contents is the part of buffer that holds the file from offset start.
	contents []byte
	start    int64
	// prefetched, if not nil, receives the length of the read into the second half
	// of spare. The first half is for the unread rest of contents.
	prefetched chan int
	spare      []byte
}

// Reset makes the window read file, whose size is fileBytes. It ends all use of
// the previous file, so call it, with nil if need be, before closing that one.
func (w *Window) Reset(file File, fileBytes int64) {
	w.waitForPrefetch()
	w.file, w.fileBytes, w.contents, w.start = file, fileBytes, nil, 0
}

func (w *Window) getEnd() int64 { return w.start + int64(len(w.contents)) }

// Read returns length bytes at offset, or nil if the file ends before that. The
// result is valid until the next call.
func (w *Window) Read(offset int64, length int) ([]byte, error) {
	end := offset + int64(length)
	if end > w.fileBytes {
		return nil, nil
	}
	if offset < w.start || end > w.getEnd() {
		if !w.usePrefetch(offset, end) {
			if err := w.fill(offset, end); err != nil {
				return nil, err
			}
		}
		w.startPrefetch()
	}
	return w.contents[offset-w.start : end-w.start], nil
}

func (w *Window) fill(offset, end int64) error {
	w.start, w.contents = offset&^(BufferAlignment-1), nil
	alignedBytes := AlignUp(int(min(end+readaheadBytes, w.fileBytes)-w.start), BufferAlignment)
	if alignedBytes > len(w.buffer) {
		w.buffer = NewAlignedBuffer(alignedBytes)
	}
	expectedBytes := min(alignedBytes, int(w.fileBytes-w.start))
	if count, err := w.file.ReadAt(w.buffer[:alignedBytes], w.start); count < expectedBytes {
		return err
	}
	w.contents = w.buffer[:expectedBytes]
	return nil
}

func (w *Window) startPrefetch() {
	if w.getEnd() >= w.fileBytes {
		return
	}
	if len(w.spare) < 2*readaheadBytes {
		w.spare = NewAlignedBuffer(2 * readaheadBytes)
	}
	w.prefetched = make(chan int, 1)
	go func(file File, destination []byte, offset int64, result chan<- int) {
		count, _ := file.ReadAt(destination, offset) // fill repeats a failed read and reports it
		result <- count
	}(w.file, w.spare[readaheadBytes:2*readaheadBytes], w.getEnd(), w.prefetched)
}

func (w *Window) waitForPrefetch() (count int) {
	if w.prefetched != nil {
		count, w.prefetched = <-w.prefetched, nil
	}
	return count
}

// usePrefetch reports whether contents now covers offset to end.
func (w *Window) usePrefetch(offset, end int64) bool {
	count, start := w.waitForPrefetch(), min(offset, w.getEnd())
	if start < w.start || w.getEnd()-start > readaheadBytes || end > w.getEnd()+int64(count) {
		return false
	}
	unread := w.contents[start-w.start:]
	w.buffer, w.spare = w.spare, w.buffer
	w.contents, w.start = w.buffer[readaheadBytes-len(unread):readaheadBytes+count], start
	copy(w.contents, unread)
	return true
}
