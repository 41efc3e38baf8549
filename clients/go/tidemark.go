// Package tidemark reads, in place, the tables that `tidemark subscriber --share DIR` keeps.
// It needs cgo, and the library that make builds in clients/c. See docs/attaching.md.
package tidemark

/*
#cgo CFLAGS: -I${SRCDIR}/../c
#cgo LDFLAGS: -L${SRCDIR}/../c -l:libtidemark.a
#include <stdlib.h>
#include "tidemark.h"

// A call from Go costs as much as a lookup in the cache, and a pointer that it passes an allocation.
// So these join several calls, and return by value.
typedef struct {
  tidemark_status status;
  tidemark_view *view;
  int64_t version, position;
} opened;

typedef struct {
  tidemark_status status;
  bool exists;
  tidemark_tags tags;
} answer;

static opened open_view(tidemark_view *view) {
  if (!view) return (opened){TIDEMARK_SYSTEM};
  tidemark_status status = tidemark_view_open(view);
  return (opened){status, view, tidemark_version(view), tidemark_position(view)};
}

static opened open_new_view(tidemark_table *table) { return open_view(tidemark_view_new(table)); }

static answer read_row(tidemark_view *view, tidemark_row row, tidemark_matcher *matcher) {
  answer out = {TIDEMARK_OK, row.exists};
  if (row.exists) out.status = matcher ? tidemark_match(view, &row, matcher, &out.tags) : tidemark_read(view, &row, &out.tags);
  return out;
}

static answer read_key(uintptr_t handle, _GoString_ key, uintptr_t names) {
  tidemark_view *view = (tidemark_view *)handle;
  tidemark_matcher *matcher = (tidemark_matcher *)names;
  tidemark_row row;
  tidemark_status status = tidemark_get(view, _GoStringPtr(key), _GoStringLen(key), &row);
  return status ? (answer){status} : read_row(view, row, matcher);
}
*/
import "C"

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"time"
	"unsafe"
)

const (
	// Shards is how many shards a table has.
	Shards = C.TIDEMARK_SHARDS
	// Never is the deadline of a tag that has none.
	Never int64 = math.MaxInt64
	// Unknown is staleness that is not known. It exceeds every limit.
	Unknown time.Duration = math.MaxInt64
)

// A read that fails has no answer. None of these means that there is no row.
var (
	ErrNotReady     error = status(C.TIDEMARK_NOT_READY)
	ErrNotHeld      error = status(C.TIDEMARK_NOT_HELD)
	ErrExpired      error = status(C.TIDEMARK_EXPIRED)
	ErrDiverged     error = status(C.TIDEMARK_DIVERGED)
	ErrIncompatible error = status(C.TIDEMARK_INCOMPATIBLE)
	ErrInvalid      error = status(C.TIDEMARK_INVALID)
)

type status C.tidemark_status

func (s status) Error() string {
	return "tidemark: " + C.GoString(C.tidemark_message(C.tidemark_status(s)))
}

func check(result C.tidemark_status, errno error) error {
	switch result {
	case C.TIDEMARK_OK:
		return nil
	case C.TIDEMARK_SYSTEM:
		return fmt.Errorf("tidemark: %w", errno)
	}
	return status(result)
}

// copyToC puts strings in one block, which the caller frees. C may not be given Go memory that holds pointers.
func copyToC(items []string) *C.tidemark_bytes {
	at := len(items) * C.sizeof_tidemark_bytes
	size := at + C.sizeof_tidemark_bytes // So that an empty list or string points into the block too.
	for _, item := range items {
		size += len(item)
	}
	block := C.malloc(C.size_t(size))
	list, text := unsafe.Slice((*C.tidemark_bytes)(block), len(items)), unsafe.Slice((*byte)(block), size)
	// The collector looks at a pointer's old value when it is overwritten.
	for i := range text[:at] {
		text[i] = 0
	}
	for i, item := range items {
		list[i] = C.tidemark_bytes{data: (*C.char)(unsafe.Add(block, at)), size: C.size_t(len(item))}
		at += copy(text[at:], item)
	}
	return (*C.tidemark_bytes)(block)
}

func copyToGo(bytes C.tidemark_bytes) string { return C.GoStringN(bytes.data, C.int(bytes.size)) }

// A Tag is a name and a value, which may be any bytes.
type Tag struct {
	Name, Value string
	Deadline    int64 // The Unix second from which it is gone, or Never.
	Index       int   // After a match, the place of its name among the matcher's.
}

// A Row is a copy of tags, in the order of their names. It is nil only if the key has no row.
type Row []Tag

// An Entry is a row that a scan has found.
type Entry struct {
	Key string
	Row Row
}

// A Matcher has names to look for. It belongs to one goroutine at a time. Keep it for many rows.
type Matcher struct {
	handle *C.tidemark_matcher
	names  []string
}

// inC is nil for a nil matcher, which takes all tags.
func (m *Matcher) inC() (*C.tidemark_matcher, error) {
	if m == nil {
		return nil, nil
	}
	if m.handle == nil {
		return nil, errors.New("tidemark: the matcher is closed")
	}
	return m.handle, nil
}

// NewMatcher prepares to look for names, which must differ.
func NewMatcher(names ...string) (*Matcher, error) {
	list := copyToC(names)
	defer C.free(unsafe.Pointer(list))
	var handle *C.tidemark_matcher
	result, errno := C.tidemark_matcher_new(list, C.size_t(len(names)), &handle)
	if err := check(result, errno); err != nil {
		return nil, err
	}
	return &Matcher{handle, append([]string(nil), names...)}, nil
}

// Close frees the matcher. The collector does not.
func (m *Matcher) Close() {
	C.tidemark_matcher_free(m.handle)
	m.handle = nil
}

// A Table is one that an agent shares. It is safe on any goroutine.
type Table struct {
	lock   sync.RWMutex
	handle *C.tidemark_table
}

// Attach attaches to a table, such as "default". It need not be there yet: each view looks again.
func Attach(folder, name string) (*Table, error) {
	if strings.ContainsRune(folder+name, 0) {
		return nil, ErrInvalid
	}
	cFolder, cName := C.CString(folder), C.CString(name)
	defer C.free(unsafe.Pointer(cFolder))
	defer C.free(unsafe.Pointer(cName))
	var handle *C.tidemark_table
	result, errno := C.tidemark_attach(cFolder, cName, &handle)
	if err := check(result, errno); err != nil {
		return nil, err
	}
	return &Table{handle: handle}, nil
}

// Close lets go of the table's memory. Its views expire.
func (t *Table) Close() {
	t.lock.Lock()
	defer t.lock.Unlock()
	C.tidemark_detach(t.handle)
	t.handle = nil
}

// View opens a view of the newest state.
func (t *Table) View() (*View, error) {
	t.lock.RLock()
	defer t.lock.RUnlock()
	if t.handle == nil {
		return nil, ErrNotReady
	}
	state, errno := C.open_new_view(t.handle)
	if err := check(state.status, errno); err != nil {
		C.tidemark_view_free(state.view)
		return nil, err
	}
	return &View{int64(state.version), int64(state.position), state.view}, nil
}

// Scan visits every row that this host holds, until visit fails. Each shard comes from a view of its own.
func (t *Table) Scan(matcher *Matcher, visit func(Entry) error) error {
	for shard := 0; shard < Shards; shard++ {
		view, err := t.View()
		if err != nil {
			return err
		}
		entries, err := view.Scan(shard, matcher)
		view.Close()
		if err != nil && err != ErrNotHeld {
			return err
		}
		for _, entry := range entries {
			if err := visit(entry); err != nil {
				return err
			}
		}
	}
	return nil
}

// A View is one whole state of a table, for about 10 seconds and one goroutine at a time.
// Its reads give all of a row's tags if the matcher is nil, and otherwise only those that match.
type View struct {
	Version, Position int64
	handle            *C.tidemark_view
}

// Reopen moves the view to the newest state. It takes no lock that other goroutines share, as Table.View does.
func (v *View) Reopen() error {
	if v.handle == nil {
		return ErrExpired
	}
	state, errno := C.open_view(v.handle)
	v.Version, v.Position = int64(state.version), int64(state.position)
	return check(state.status, errno)
}

// Close frees the view. The collector does not.
func (v *View) Close() {
	C.tidemark_view_free(v.handle)
	v.handle = nil
}

// Staleness is how far behind the view may be by now, or Unknown.
func (v *View) Staleness() time.Duration {
	if v.handle != nil {
		if millis := C.tidemark_staleness_ms(v.handle); millis != C.TIDEMARK_UNKNOWN {
			return time.Duration(millis) * time.Millisecond
		}
	}
	return Unknown
}

// Time is the Unix second by which the view hides expired tags and rows, or -1 once it is closed.
func (v *View) Time() int64 {
	if v.handle == nil {
		return -1
	}
	return int64(C.tidemark_time(v.handle))
}

// Get returns the key's row, or nil.
func (v *View) Get(key string, matcher *Matcher) (Row, error) {
	if v.handle == nil {
		return nil, ErrExpired
	}
	names, err := matcher.inC()
	if err != nil {
		return nil, err
	}
	found, errno := v.readKey(key, names)
	return copyRow(found, errno, matcher)
}

func (v *View) readKey(key string, names *C.tidemark_matcher) (C.answer, error) {
	found, errno := C.read_key(C.uintptr_t(uintptr(unsafe.Pointer(v.handle))), key, C.uintptr_t(uintptr(unsafe.Pointer(names))))
	return found, errno
}

// Floats returns how many floats the key's packed tag holds, and copies them if they fit. It allocates nothing.
// The matcher has only that tag's name. The count is -1 if there is no such row or tag, or its length is no multiple
// of four bytes.
func (v *View) Floats(key string, matcher *Matcher, into []float32) (int, error) {
	if v.handle == nil {
		return -1, ErrExpired
	}
	if matcher == nil || matcher.handle == nil || len(matcher.names) != 1 {
		return -1, ErrInvalid
	}
	found, errno := v.readKey(key, matcher.handle)
	if err := check(found.status, errno); err != nil || found.tags.count == 0 {
		return -1, err
	}
	value := found.tags.items.value
	count := int(value.size / 4)
	if value.size%4 != 0 {
		return -1, nil
	}
	if count > 0 && count <= len(into) {
		copy(unsafe.Slice((*byte)(unsafe.Pointer(&into[0])), 4*count), unsafe.Slice((*byte)(unsafe.Pointer(value.data)), 4*count))
	}
	return count, nil
}

// GetAll is Get for many keys, with their cache misses overlapping. If one fails, all do.
func (v *View) GetAll(keys []string, matcher *Matcher) ([]Row, error) {
	if v.handle == nil {
		return nil, ErrExpired
	}
	list := copyToC(keys)
	defer C.free(unsafe.Pointer(list))
	found := make([]C.tidemark_row, len(keys)+1)
	result, errno := C.tidemark_get_all(v.handle, list, C.size_t(len(keys)), &found[0])
	err := check(result, errno)
	rows := make([]Row, len(keys))
	for i := 0; i < len(rows) && err == nil; i++ {
		rows[i], err = v.read(&found[i], matcher)
	}
	if err != nil {
		return nil, err
	}
	return rows, nil
}

// Scan returns the rows of one shard.
func (v *View) Scan(shard int, matcher *Matcher) ([]Entry, error) {
	if v.handle == nil {
		return nil, ErrExpired
	}
	if shard < 0 || shard >= Shards {
		return nil, ErrInvalid
	}
	var found C.tidemark_entries
	result, errno := C.tidemark_scan(v.handle, C.uint32_t(shard), &found)
	if err := check(result, errno); err != nil {
		return nil, err
	}
	items := unsafe.Slice(found.items, found.count)
	entries := make([]Entry, len(items))
	for i := range items {
		row, err := v.read(&items[i].row, matcher)
		if err != nil {
			return nil, err
		}
		entries[i] = Entry{copyToGo(items[i].key), row}
	}
	return entries, nil
}

func (v *View) read(found *C.tidemark_row, matcher *Matcher) (Row, error) {
	names, err := matcher.inC()
	if err != nil {
		return nil, err
	}
	tags, errno := C.read_row(v.handle, *found, names)
	return copyRow(tags, errno, matcher)
}

// copyRow cuts all of a row's strings from one allocation.
func copyRow(found C.answer, errno error, matcher *Matcher) (Row, error) {
	if err := check(found.status, errno); err != nil || !bool(found.exists) {
		return nil, err
	}
	tags, size := unsafe.Slice(found.tags.items, found.tags.count), 0
	for i := range tags {
		size += int(tags[i].value.size)
		if matcher == nil {
			size += int(tags[i].name.size)
		}
	}
	var text strings.Builder
	text.Grow(size)
	cut := func(bytes C.tidemark_bytes) string {
		start := text.Len()
		text.Write(unsafe.Slice((*byte)(unsafe.Pointer(bytes.data)), bytes.size))
		return text.String()[start:]
	}
	row := make(Row, len(tags))
	for i, tag := range tags {
		row[i] = Tag{Value: cut(tag.value), Deadline: int64(tag.deadline), Index: int(tag.index)}
		if matcher == nil {
			row[i].Name = cut(tag.name)
		} else {
			row[i].Name = matcher.names[tag.index]
		}
	}
	return row, nil
}

// SliceOf says which of count slices holds the key, from 0.
func SliceOf(key string, count int) (int, error) {
	if count < 1 || count > 64 {
		return 0, fmt.Errorf("a table can be cut into 1 to 64 slices, not %d", count)
	}
	bytes := append([]byte(key), 0)
	return int(C.tidemark_slice(unsafe.Pointer(&bytes[0]), C.size_t(len(key)), C.int(count))), nil
}
