package upstream

import "time"

const (
	// minUploadBytes that the kernel has not sent yet show that a connection is slower than its calls.
	minUploadBytes = 32 << 10
	// maxUploadSilence without an acknowledgement shows that it has stopped instead.
	maxUploadSilence = 2 * time.Second
)

// uploadProgress has the latest grpcclient.SendQueue.AcknowledgedBytes of a link, and when that was first seen.
type uploadProgress struct {
	acknowledgedBytes uint64
	changeTime        time.Time
}

// isUploading implements hedging.Member.IsUploading. It requires the mutex.
func (l *link) isUploading(now time.Time) bool {
	queue := l.ReadSendQueue()
	if queue.AcknowledgedBytes != l.upload.acknowledgedBytes {
		l.upload = uploadProgress{queue.AcknowledgedBytes, now}
	}
	return (queue.IsFull || queue.UnsentBytes >= minUploadBytes) && now.Sub(l.upload.changeTime) < maxUploadSilence
}
