// For a preloaded library that replaces pwrite64: has the log's large writes, which are made in pieces, pass
// through that too.

#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t writev(int file, const struct iovec *pieces, int count) {
    size_t size = 0;
    for (int place = 0; place < count; place++) size += pieces[place].iov_len;
    // A socket has no position.
    off64_t at = size > 0 && size % 4096 == 0 ? lseek64(file, 0, SEEK_CUR) : -1;
    if (at < 0) return syscall(SYS_writev, file, pieces, count);

    char *joined = aligned_alloc(4096, size), *end = joined;
    for (int place = 0; place < count; place++) end = mempcpy(end, pieces[place].iov_base, pieces[place].iov_len);
    ssize_t written = pwrite64(file, joined, size, at);
    if (written > 0) lseek64(file, written, SEEK_CUR);
    free(joined);
    return written;
}
