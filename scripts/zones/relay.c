// Delays the bytes between brokers by half of $ZONES_ROUND_TRIP_US each way, and holds those of a broker whose
// link is stalled. It has no limit on bandwidth. See zones.h.
//
// A network costs its senders no wake-up. So no socket wakes the relay: it looks several times within a delay,
// and the kernel says when the bytes came.
// Bytes that it reads together count as having come with the last of them, which errs against the brokers.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdint.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#include "zones.h"

#define THREADS 3
#define MOST_ENDS 4096
#define LOOKS_IN_A_DELAY 3
#define LARGEST_READ (1 << 20)

struct chunk { struct chunk *next; int64_t due; size_t size, sent; char bytes[]; };
// Ends 2n and 2n + 1 are one connection. An end's chunks are on their way to it.
struct end { int socket, broker; struct chunk *first, *last; };
// What a thread watches is an end, or else where it listens for one broker's connections to another.
union watched { uint64_t whole; struct { int16_t end, socket, from, to; }; };

// One for each broker, in the file $ZONES_LINKS, which scripts/costs shares. Times are nanoseconds of CLOCK_MONOTONIC.
static struct link { volatile int64_t stalled_until, bytes_sent, chunks_sent, lateness; } *links;
static long brokers, peer_port, delay;
static const int ON = 1;

static int64_t nanoseconds(struct timespec time) { return time.tv_sec * 1000000000L + time.tv_nsec; }

static int64_t now_on(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return nanoseconds(time);
}

static struct sockaddr_in loopback(int port) {
    return (struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
}

static void watch(int poll, union watched it) {
    epoll_ctl(poll, EPOLL_CTL_ADD, it.socket, &(struct epoll_event){EPOLLIN, {.u64 = it.whole}});
}

static void hang_up(struct end *pair) {
    for (struct end *end = pair; end < pair + 2; end++) {
        close(end->socket);
        for (struct chunk *next; end->first; end->first = next) next = end->first->next, free(end->first);
        *end = (struct end){.socket = -1};
    }
}

static void answer(int poll, union watched listener, struct end *ends, int *count) {
    int near = accept(listener.socket, NULL, NULL), far = socket(AF_INET, SOCK_STREAM, 0), at = 0;
    struct sockaddr_in address = loopback(peer_port + listener.to);
    while (at < *count && ends[at].socket >= 0) at += 2;
    if (at == MOST_ENDS || connect(far, (void *)&address, sizeof address)) return close(near), (void)close(far);
    ends[at] = (struct end){near, listener.from}, ends[at + 1] = (struct end){far, listener.to};
    for (int end = at; end < at + 2; end++) {
        setsockopt(ends[end].socket, IPPROTO_TCP, TCP_NODELAY, &ON, sizeof ON);
        setsockopt(ends[end].socket, SOL_SOCKET, SO_TIMESTAMPNS, &ON, sizeof ON);
        watch(poll, (union watched){.end = end, .socket = ends[end].socket});
    }
    if (at == *count) *count += 2;
}

static void receive(struct end *ends, int at, char *buffer) {
    union { struct cmsghdr header; char room[CMSG_SPACE(sizeof(struct timespec))]; } control;
    struct iovec into = {buffer, LARGEST_READ};
    struct msghdr message = {.msg_iov = &into, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    ssize_t size = recvmsg(ends[at].socket, &message, MSG_DONTWAIT);
    if (size == 0 || (size < 0 && errno != EAGAIN)) hang_up(&ends[at & ~1]);
    if (size <= 0) return;
    struct cmsghdr *stamp = CMSG_FIRSTHDR(&message);
    int64_t age = stamp ? now_on(CLOCK_REALTIME) - nanoseconds(*(struct timespec *)CMSG_DATA(stamp)) : 0;
    struct chunk *chunk = malloc(sizeof *chunk + size);
    *chunk = (struct chunk){NULL, now_on(CLOCK_MONOTONIC) - (age > 0 ? age : 0) + delay, size};
    memcpy(chunk->bytes, buffer, size);
    struct end *other = &ends[at ^ 1];
    *(other->first ? &other->last->next : &other->first) = chunk, other->last = chunk;
}

// Returns when the next chunk is due. A socket that is full is tried again at the next look.
static int64_t deliver(struct end *ends, int at) {
    struct end *end = &ends[at];
    struct link *sender = &links[ends[at ^ 1].broker], *receiver = &links[end->broker];
    for (struct chunk *chunk; (chunk = end->first);) {
        if (sender->stalled_until > chunk->due) chunk->due = sender->stalled_until;
        if (receiver->stalled_until > chunk->due) chunk->due = receiver->stalled_until;
        int64_t late = now_on(CLOCK_MONOTONIC) - chunk->due;
        if (late < 0) return chunk->due;
        ssize_t sent = send(end->socket, chunk->bytes + chunk->sent, chunk->size - chunk->sent, MSG_DONTWAIT | MSG_NOSIGNAL);
        if (sent < 0 && errno != EAGAIN) return hang_up(&ends[at & ~1]), INT64_MAX;
        chunk->sent += sent > 0 ? sent : 0;
        if (chunk->sent < chunk->size) break;
        __sync_add_and_fetch(&sender->bytes_sent, chunk->size);
        __sync_add_and_fetch(&sender->chunks_sent, 1);
        __sync_add_and_fetch(&sender->lateness, late);
        end->first = chunk->next, free(chunk);
    }
    return INT64_MAX;
}

static void listen_for(int poll, int from, int to) {
    struct sockaddr_in address = loopback(relay_port(from, to));
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &ON, sizeof ON);
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 64)) abort();
    watch(poll, (union watched){.end = -1, .socket = listener, .from = from, .to = to});
}

static void *serve(void *number) {
    int poll = epoll_create1(0), count = 0;
    struct end *ends = calloc(MOST_ENDS, sizeof *ends);
    char *buffer = malloc(LARGEST_READ);
    prctl(PR_SET_TIMERSLACK, 1);
    // A leader's entries to its two followers take different threads.
    for (int from = 0; from < brokers; from++)
        for (int to = 0; to < brokers; to++)
            if ((from / THREADS + to) % THREADS == (long)number) listen_for(poll, from, to);
    for (;;) {
        int64_t wake = now_on(CLOCK_MONOTONIC) + delay / LOOKS_IN_A_DELAY;
        struct epoll_event events[64];
        for (int at = 0, ready = epoll_wait(poll, events, 64, 0); at < ready; at++) {
            union watched it = {events[at].data.u64};
            if (it.end < 0) answer(poll, it, ends, &count);
            else if (ends[it.end].socket >= 0) receive(ends, it.end, buffer);
        }
        for (int at = 0; at < count; at++) {
            int64_t due = ends[at].first ? deliver(ends, at) : wake;
            wake = due < wake ? due : wake;
        }
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){wake / 1000000000, wake % 1000000000}, NULL);
    }
}

int main(void) {
    int file = open(getenv("ZONES_LINKS"), O_RDWR);
    links = mmap(NULL, MOST_BROKERS * sizeof *links, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    brokers = setting("ZONES_BROKERS"), peer_port = setting("ZONES_PEER_PORT"), delay = 500 * setting("ZONES_ROUND_TRIP_US");
    pthread_t thread;
    for (long number = 0; number < THREADS; number++) pthread_create(&thread, NULL, serve, (void *)number);
    pause();
}
