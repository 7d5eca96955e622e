package load

import "cmp"

// queue is a binary heap that yields the lowest key first. Unlike
// container/heap it boxes nothing, which matters at a million writes a second.
type queue[K cmp.Ordered, V any] []queued[K, V]

type queued[K cmp.Ordered, V any] struct {
	key   K
	value V
}

func (q *queue[K, V]) push(key K, value V) {
	*q = append(*q, queued[K, V]{})
	items, i := *q, len(*q)-1
	for ; i > 0 && key < items[(i-1)/2].key; i = (i - 1) / 2 {
		items[i] = items[(i-1)/2]
	}
	items[i] = queued[K, V]{key, value}
}

// due reports whether the lowest key is at most limit.
func (q *queue[K, V]) due(limit K) bool { return len(*q) > 0 && (*q)[0].key <= limit }

func (q *queue[K, V]) pop() (K, V) {
	first, last := (*q)[0], (*q)[len(*q)-1]
	if *q = (*q)[:len(*q)-1]; len(*q) > 0 {
		q.replaceFirst(last.key, last.value)
	}
	return first.key, first.value
}

// replaceFirst is a pop and a push in one.
func (q *queue[K, V]) replaceFirst(key K, value V) {
	items, i := *q, 0
	for child := 1; child < len(items); child = 2*i + 1 {
		if child+1 < len(items) && items[child+1].key < items[child].key {
			child++
		}
		if key <= items[child].key {
			break
		}
		items[i], i = items[child], child
	}
	items[i] = queued[K, V]{key, value}
}
