// A disk that is slow or stalled, for one broker of scripts/bench, which preloads this in all of them.
//
// While the file $BAD_DISKS/slow-PID exists, a synced write takes 50 ms more, and goes at 50 MB/s.
// While $BAD_DISKS/stall-PID exists, it does not end.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_struck(const char *fault) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s-%d", getenv("BAD_DISKS"), fault, getpid());
    return access(path, F_OK) == 0;
}

ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t at) {
    if (fcntl(file, F_GETFL) & O_DSYNC) {
        while (is_struck("stall")) usleep(1000);
        if (is_struck("slow")) usleep(50000 + size / 50);
    }
    return syscall(SYS_pwrite64, file, bytes, size, at);
}
