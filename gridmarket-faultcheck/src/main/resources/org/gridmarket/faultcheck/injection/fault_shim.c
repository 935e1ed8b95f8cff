// Loaded into each node with LD_PRELOAD, so that the node's own code has no fault switch.
//
// FAULT_CONTROL_FILE    a struct control, which the checker rewrites while the node runs
// FAULT_DATA_DIRECTORY  disk faults apply to the files below it
// FAULT_SYNC_JOURNAL    receives the inode and size of a file each time that it becomes durable
// FAULT_PORT_<port>     the proxy port to which a connection to <port> is redirected
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/in.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

struct control {
    int64_t is_disk_full;
    int64_t is_sync_failing;
    int64_t sync_delay_millis;
    int64_t write_delay_millis;
    int64_t clock_offset_seconds;
};

static const struct control no_fault;
static const volatile struct control *control = &no_fault;
static const char *data_directory;
static int journal_descriptor = -1;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

__attribute__((constructor)) static void initialize_shim(void) {
    int descriptor = open(getenv("FAULT_CONTROL_FILE"), O_RDONLY);
    control = mmap(NULL, sizeof(struct control), PROT_READ, MAP_SHARED, descriptor, 0);
    journal_descriptor = open(getenv("FAULT_SYNC_JOURNAL"), O_WRONLY | O_APPEND | O_CLOEXEC);
    if (control == MAP_FAILED || journal_descriptor < 0) {
        perror("cannot open FAULT_CONTROL_FILE or FAULT_SYNC_JOURNAL");
        _exit(EXIT_FAILURE);
    }
    close(descriptor);
    data_directory = getenv("FAULT_DATA_DIRECTORY");
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
}

static bool is_data_file(int descriptor) {
    char link[32];
    char path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return data_directory != NULL && readlink(link, path, sizeof path - 1) > 0 &&
           strncmp(path, data_directory, strlen(data_directory)) == 0;
}

// The delay is read again after each step, so that healing ends a stalled call.
static void sleep_millis(const volatile int64_t *delay_millis) {
    for (int64_t waited_millis = 0; waited_millis < *delay_millis; waited_millis += 10) {
        usleep(10000);
    }
}

static int sync_file(long system_call, int descriptor) {
    struct stat status;
    if (!is_data_file(descriptor) || fstat(descriptor, &status) != 0) {
        return syscall(system_call, descriptor);
    }
    sleep_millis(&control->sync_delay_millis);
    if (control->is_sync_failing) {
        errno = EIO;
        return -1;
    }
    int result = syscall(system_call, descriptor);
    int64_t record[] = {status.st_ino, status.st_size};
    if (result == 0 && syscall(SYS_write, journal_descriptor, record, sizeof record) != sizeof record) {
        abort();
    }
    return result;
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

static ssize_t write_file(long system_call, int descriptor, const void *data, size_t count, off64_t offset) {
    if (control->is_disk_full && is_data_file(descriptor)) {
        errno = ENOSPC;
        return -1;
    }
    if (control->write_delay_millis > 0 && is_data_file(descriptor)) {
        sleep_millis(&control->write_delay_millis);
    }
    ssize_t result = syscall(system_call, descriptor, data, count, offset);
    bool is_synchronous = result > 0 && (fcntl(descriptor, F_GETFL) & O_DSYNC) && is_data_file(descriptor);
    return is_synchronous && fdatasync(descriptor) != 0 ? -1 : result;
}

ssize_t write(int descriptor, const void *data, size_t count) {
    return write_file(SYS_write, descriptor, data, count, 0);
}

ssize_t writev(int descriptor, const struct iovec *vectors, int count) {
    return write_file(SYS_writev, descriptor, vectors, count, 0);
}

ssize_t pwrite64(int descriptor, const void *data, size_t count, off64_t offset) {
    return write_file(SYS_pwrite64, descriptor, data, count, offset);
}

int connect(int descriptor, const struct sockaddr *address, socklen_t length) {
    // The port has the same offset in IPv4 and IPv6 addresses.
    struct sockaddr_in6 redirected;
    if ((address->sa_family == AF_INET || address->sa_family == AF_INET6) && length <= sizeof redirected) {
        memcpy(&redirected, address, length);
        char name[32];
        snprintf(name, sizeof name, "FAULT_PORT_%d", ntohs(redirected.sin6_port));
        const char *proxy_port = getenv(name);
        if (proxy_port != NULL) {
            redirected.sin6_port = htons(atoi(proxy_port));
            return syscall(SYS_connect, descriptor, &redirected, length);
        }
    }
    return syscall(SYS_connect, descriptor, address, length);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real_clock_gettime ? real_clock_gettime(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) {
        time->tv_sec += control->clock_offset_seconds;
    }
    return result;
}
