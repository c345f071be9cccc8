// Sends a broker's connections to its peers in other racks through the relay. See zones.h.

#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "zones.h"

static long id = -1, peer_port, brokers, racks;

// `weir dev` gives each broker a folder that is named for its id.
__attribute__((constructor)) static void start(void) {
    char line[8192] = {0};
    int file = open("/proc/self/cmdline", O_RDONLY), size = read(file, line, sizeof line - 1);
    close(file);
    for (int at = 0; at < size; at++) line[at] = line[at] ? line[at] : ' ';
    char *folder = strstr(line, " broker ") ? strstr(line, "/broker-") : NULL;
    if (!folder) return;
    setsid();  // The scheduler then shares the processors out by broker, as separate machines would.
    id = atol(folder + strlen("/broker-"));
    peer_port = setting("ZONES_PEER_PORT"), brokers = setting("ZONES_BROKERS"), racks = setting("ZONES_RACKS");
}

int connect(int socket, const struct sockaddr *to, socklen_t size) {
    struct sockaddr_in address;
    if (id >= 0 && to->sa_family == AF_INET) {
        address = *(const struct sockaddr_in *)to;
        long peer = ntohs(address.sin_port) - peer_port;
        if (peer >= 0 && peer < brokers && (!racks || peer % racks != id % racks)) {
            address.sin_port = htons(relay_port(id, peer));
            to = (struct sockaddr *)&address;
        }
    }
    return syscall(SYS_connect, socket, to, size);
}
