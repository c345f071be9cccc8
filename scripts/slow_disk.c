// A model of a broker's disk, which the benchmarks preload. It covers the log's files, which are the
// only ones opened with O_DSYNC.
//
// With $DISK_MB_PER_S set, reads and writes share one queue of that bandwidth, as on a cloud volume.
// $DISK_IOPS limits the queue's requests too. $DISK_LATENCY_US is added to each request after it has
// left the queue, so requests overlap in it. The file $BAD_DISKS/counts-PID holds `struct counts`.
//
// While the file $BAD_DISKS/slow-PID exists, a synced write takes 50 ms more, and goes at 50 MB/s.
// While $BAD_DISKS/stall-PID exists, it does not end.
// While $BAD_DISKS/iops-PID exists, the queue takes 100 requests a second, of up to 256 KiB each.
// With $DISK_IS_SOUND set to 1, those files are not looked for, which would count as the broker's work.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "gathered_writes.h"

#define NS_PER_S 1000000000L

enum direction { READ, WRITE };

static struct counts {
    uint64_t bytes[2], requests[2];
} unseen, *counts = &unseen;

static double ns_per_byte, least_ns, latency_ns;
static int64_t queue_ends_at;
static int may_be_struck = 1;
static pthread_mutex_t queue = PTHREAD_MUTEX_INITIALIZER;
static pthread_once_t once = PTHREAD_ONCE_INIT;

static const char *own_file(const char *name) {
    static __thread char path[4096];
    snprintf(path, sizeof path, "%s/%s-%d", getenv("BAD_DISKS"), name, getpid());
    return path;
}

static double setting(const char *name) { return getenv(name) ? atof(getenv(name)) : 0; }

static void start(void) {
    if (setting("DISK_MB_PER_S") > 0) ns_per_byte = 1e3 / setting("DISK_MB_PER_S");
    if (setting("DISK_IOPS") > 0) least_ns = 1e9 / setting("DISK_IOPS");
    latency_ns = 1e3 * setting("DISK_LATENCY_US");
    may_be_struck = !setting("DISK_IS_SOUND");
    int file = open(own_file("counts"), O_RDWR | O_CREAT, 0600);
    if (file >= 0 && ftruncate(file, sizeof *counts) == 0)
        counts = mmap(NULL, sizeof *counts, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (file >= 0) close(file);
}

static int is_struck(const char *fault) { return may_be_struck && access(own_file(fault), F_OK) == 0; }

// Puts a request at the end of the queue, and says when it will be done.
static int64_t enqueue(enum direction direction, size_t size) {
    struct timespec time;
    pthread_once(&once, start);
    pthread_mutex_lock(&queue);
    clock_gettime(CLOCK_MONOTONIC, &time);
    int64_t now = time.tv_sec * NS_PER_S + time.tv_nsec;
    int64_t takes = size * ns_per_byte > least_ns ? size * ns_per_byte : least_ns;
    if (is_struck("iops")) takes = NS_PER_S / 100 * (1 + (size - 1) / (256 << 10));
    int64_t leaves_at = queue_ends_at = (queue_ends_at > now ? queue_ends_at : now) + takes;
    counts->bytes[direction] += size;
    counts->requests[direction]++;
    pthread_mutex_unlock(&queue);
    return leaves_at + (int64_t)latency_ns;
}

// The real request is made meanwhile, so it adds nothing unless the real disk is the slower one.
static ssize_t perform(enum direction direction, int file, const void *bytes, size_t size, off64_t at) {
    int64_t done_at = enqueue(direction, size);
    ssize_t result = syscall(direction == READ ? SYS_pread64 : SYS_pwrite64, file, bytes, size, at);
    int error = errno;
    struct timespec time = {done_at / NS_PER_S, done_at % NS_PER_S};
    static __thread int is_exact;
    if (!is_exact) is_exact = prctl(PR_SET_TIMERSLACK, 1) == 0;
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) == EINTR) {}
    errno = error;
    return result;
}

static int is_log(int file) { return fcntl(file, F_GETFL) & O_DSYNC; }

ssize_t pread64(int file, void *bytes, size_t size, off64_t at) {
    if (!is_log(file)) return syscall(SYS_pread64, file, bytes, size, at);
    return perform(READ, file, bytes, size, at);
}

ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t at) {
    if (!is_log(file)) return syscall(SYS_pwrite64, file, bytes, size, at);
    while (is_struck("stall")) usleep(1000);
    if (is_struck("slow")) usleep(50000 + size / 50);
    return perform(WRITE, file, bytes, size, at);
}
