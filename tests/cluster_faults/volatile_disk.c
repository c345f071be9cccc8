// A disk with a volatile cache, to preload in brokers, so that killing one is as good as cutting its power.
//
// A write to a log segment reaches the file only if it is synced: by its file's flags, or by a later fsync.
// And if it holds the text in the file $VOLATILE_DISK/hold-PID, it neither reaches the file nor returns
// while that file exists. It makes $VOLATILE_DISK/held-PID to say so.
// With $VOLATILE_DISK_US set, each write takes that long to reach the file.
// Linux tells of a failed write-back only once for each opening of a file, so two writes that share one end the process.

#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "../../scripts/gathered_writes.h"

struct cached {
    struct cached *next;
    int file;
    off64_t at;
    size_t size;
    void *bytes;
};

static struct cached *cache;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static int is_segment(int file) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/segment-");
}

static void hold_if_asked(const void *bytes, size_t size) {
    char hold[4096], held[4096], text[256];
    snprintf(hold, sizeof hold, "%s/hold-%d", getenv("VOLATILE_DISK"), getpid());
    snprintf(held, sizeof held, "%s/held-%d", getenv("VOLATILE_DISK"), getpid());
    int file = open(hold, O_RDONLY);
    if (file < 0) return;
    ssize_t length = read(file, text, sizeof text);
    close(file);
    if (length <= 0 || !memmem(bytes, size, text, length)) return;
    close(creat(held, 0600));
    while (access(hold, F_OK) == 0) usleep(1000);
}

ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t at) {
    if (!is_segment(file)) return syscall(SYS_pwrite64, file, bytes, size, at);
    hold_if_asked(bytes, size);
    if (getenv("VOLATILE_DISK_US")) {
        static _Atomic char writes[1 << 20];
        if (writes[file]++) abort();
        usleep(atoi(getenv("VOLATILE_DISK_US")));
        writes[file]--;
    }
    if (fcntl(file, F_GETFL) & O_DSYNC) return syscall(SYS_pwrite64, file, bytes, size, at);

    struct cached *write = malloc(sizeof *write), **last = &cache;
    *write = (struct cached){.file = file, .at = at, .size = size};
    // The file may be open for direct I/O.
    if (posix_memalign(&write->bytes, 4096, size)) abort();
    memcpy(write->bytes, bytes, size);
    pthread_mutex_lock(&lock);
    while (*last) last = &(*last)->next;
    *last = write;
    pthread_mutex_unlock(&lock);
    return size;
}

int fsync(int file) {
    pthread_mutex_lock(&lock);
    for (struct cached **place = &cache, *write; (write = *place);) {
        if (write->file != file) {
            place = &write->next;
            continue;
        }
        if (syscall(SYS_pwrite64, file, write->bytes, write->size, write->at) < 0) abort();
        *place = write->next;
        free(write->bytes);
        free(write);
    }
    pthread_mutex_unlock(&lock);
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) { return fsync(file); }
