package vfs

// maxReadaheadBytes bounds a Window's read beyond what was requested.
const maxReadaheadBytes = 4 << 20

// Window reads files sequentially, with large aligned reads into one reused
// buffer. The zero value is ready for Reset.
type Window struct {
	file      File
	fileBytes int64
	buffer    []byte
	// contents is the part of buffer that holds the file from offset start.
	contents []byte
	start    int64
}

// Reset makes the window read file, whose size is fileBytes.
func (w *Window) Reset(file File, fileBytes int64) {
	w.file, w.fileBytes, w.contents, w.start = file, fileBytes, nil, 0
}

// Read returns length bytes at offset, or nil if the file ends before that. The
// result is valid until the next call.
func (w *Window) Read(offset int64, length int) ([]byte, error) {
	end := offset + int64(length)
	if end > w.fileBytes {
		return nil, nil
	}
	if offset < w.start || end > w.start+int64(len(w.contents)) {
		w.start, w.contents = offset&^(BufferAlignment-1), nil
		expectedBytes := int(min(end+maxReadaheadBytes, w.fileBytes) - w.start)
		alignedBytes := AlignUp(expectedBytes, BufferAlignment)
		if alignedBytes > len(w.buffer) {
			w.buffer = NewAlignedBuffer(alignedBytes + alignedBytes/2)
		}
		if count, err := w.file.ReadAt(w.buffer[:alignedBytes], w.start); count < expectedBytes {
			return nil, err
		}
		w.contents = w.buffer[:expectedBytes]
	}
	return w.contents[offset-w.start : end-w.start], nil
}
