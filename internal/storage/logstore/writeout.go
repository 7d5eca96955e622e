package logstore

// WriteOut starts to send the device the whole blocks that have been appended.
func (l *Log) WriteOut() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.writable(); err != nil {
		return err
	}
	return l.writeOut()
}

func (l *Log) writeOut() error {
	w := &l.writer
	from, to := max(w.sentOut, w.syncing), blockOf(w.end)
	if from >= to {
		return nil
	}
	w.sentOut = to
	return l.mustHold(w.segment.file.WriteOut(from, to-from))
}

// AwaitWriteOut waits for the device to take what it has been sent, and reports whether
// AppendDuringSync has sent it more meanwhile.
func (l *Log) AwaitWriteOut() (more bool, err error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	w := &l.writer
	file, from, to := w.segment.file, w.synced, w.sentOut
	if err := l.writable(); err != nil || from >= to {
		return false, err
	}
	l.lend(true)
	err = file.AwaitWriteOut(from, to-from)
	l.lend(false)
	return w.sentOut > to, l.mustHold(err)
}
