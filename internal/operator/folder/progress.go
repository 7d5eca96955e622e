package folder

import (
	"fmt"
	"sync"
)

// Progress is how far a long job has come. Any goroutine may use it.
type Progress struct {
	mu          sync.Mutex
	doing       string
	done, total uint64
}

// Set records a step. A total of zero means that the step has no measure.
func (p *Progress) Set(doing string, done, total uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.doing, p.done, p.total = doing, done, total
}

func (p *Progress) String() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.total == 0 {
		return p.doing
	}
	return fmt.Sprintf("%s: at position %d of %d", p.doing, p.done, p.total)
}
