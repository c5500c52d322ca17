package watch

// fifo is a queue that reuses its storage. The zero value is empty.
type fifo[Element any] struct {
	elements []Element
	head     int
}

func (q *fifo[Element]) getLength() int { return len(q.elements) - q.head }

func (q *fifo[Element]) push(element Element) {
	if len(q.elements) == cap(q.elements) && q.head > len(q.elements)/2 {
		length := copy(q.elements, q.elements[q.head:])
		clear(q.elements[length:])
		q.elements, q.head = q.elements[:length], 0
	}
	q.elements = append(q.elements, element)
}

func (q *fifo[Element]) pop() (element Element) {
	element, q.elements[q.head] = q.elements[q.head], element
	q.head++
	if q.head == len(q.elements) {
		q.elements, q.head = q.elements[:0], 0
	}
	return element
}
