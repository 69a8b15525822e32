/* An LD_PRELOAD library that injects clock and disk faults into one process.
 *
 * $SHIM_DIRECTORY/control holds `struct control`, which shim.py rewrites at any time.
 * $SHIM_DIRECTORY/INODE.undo lists the writes to a file, so that shim.py can revert those that
 * were not synced. Directory operations count as durable at once.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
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

#define SECOND 1000000000LL
#define SYNC_MARKER (-1)
#define CURRENT_OFFSET (-1)

struct control {
    int64_t clock_offset_ns, sync_delay_us, sync_errno, write_errno;
    int64_t shifted_clock_reads, delayed_syncs, failed_syncs, failed_writes;
};

/* `length` overwritten bytes follow. If `old_size` is SYNC_MARKER, the records in the first
 * `offset` bytes of the undo log are durable. */
struct undo_header {
    int64_t old_size, offset, length;
};

static struct control no_faults;
static volatile struct control *control = &no_faults;
static const char *shim_directory;
static pthread_mutex_t undo_mutex = PTHREAD_MUTEX_INITIALIZER;

/* Returns `setting`, and counts the call in `counter` if that fault is active. */
static int64_t count_effect(int64_t setting, volatile int64_t *counter) {
    if (setting) __atomic_fetch_add(counter, 1, __ATOMIC_RELAXED);
    return setting;
}

/* Applies the delay of a sync, and returns the errno with which it must fail, or 0. */
static int inject_sync_faults(void) {
    int64_t delay_us = count_effect(control->sync_delay_us, &control->delayed_syncs);
    if (delay_us) usleep(delay_us);
    return count_effect(control->sync_errno, &control->failed_syncs);
}

static int read_shifted_clock(clockid_t clock, struct timespec *time) {
    if (syscall(SYS_clock_gettime, clock, time)) return -errno;
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
        int64_t offset_ns = count_effect(control->clock_offset_ns, &control->shifted_clock_reads);
        int64_t time_ns = time->tv_sec * SECOND + time->tv_nsec + offset_ns;
        *time = (struct timespec){time_ns / SECOND, time_ns % SECOND};
    }
    return 0;
}

/* `cbb` calls the vDSO without the C library, so this process's private copy jumps to `read_shifted_clock`. */
static void redirect_vdso_clock(void) {
#ifndef __x86_64__
#error "the jump is encoded for x86-64"
#endif
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0}; /* movabs rax, target; jmp rax */
    void *target = read_shifted_clock;
    memcpy(jump + 2, &target, sizeof target);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime");
    int fd = open("/proc/self/mem", O_RDWR);
    if (!entry || syscall(SYS_pwrite64, fd, jump, sizeof jump, entry) != sizeof jump) {
        perror("cannot redirect __vdso_clock_gettime");
        abort();
    }
    close(fd);
}

__attribute__((constructor)) static void initialize_shim(void) {
    char path[PATH_MAX];
    shim_directory = getenv("SHIM_DIRECTORY");
    snprintf(path, sizeof path, "%s/control", shim_directory);
    int fd = open(path, O_RDWR);
    control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (control == MAP_FAILED) abort();
    close(fd);
    redirect_vdso_clock();
}

/* Returns 0 unless `fd` is a named regular file other than a standard stream. */
static int get_undo_path(int fd, struct stat *status, char *path) {
    if (fd <= STDERR_FILENO || fstat(fd, status) || !S_ISREG(status->st_mode)) return 0;
    snprintf(path, PATH_MAX, "%s/%lu.undo", shim_directory, status->st_ino);
    return status->st_nlink > 0;
}

static void append_undo_record(const char *path, struct undo_header header, void *old_bytes) {
    struct iovec parts[] = {{&header, sizeof header}, {old_bytes, header.length}};
    int fd = open(path, O_WRONLY | O_CREAT | O_APPEND, 0600);
    if (syscall(SYS_writev, fd, parts, 2) < 0) abort();
    close(fd);
}

/* Returns -1 with `errno` set if the write must fail; otherwise logs how to revert it. */
static int prepare_write(int fd, off_t offset, size_t length) {
    struct stat status;
    char undo_path[PATH_MAX], file_path[64];
    if (!get_undo_path(fd, &status, undo_path)) return 0;
    if ((errno = count_effect(control->write_errno, &control->failed_writes))) return -1;
    int flags = fcntl(fd, F_GETFL);
    if (flags & O_DSYNC) {
        int sync_errno = inject_sync_faults();
        unlink(undo_path); /* Reverting an earlier write could truncate this durable one. */
        return (errno = sync_errno) ? -1 : 0;
    }
    if (offset == CURRENT_OFFSET) offset = flags & O_APPEND ? status.st_size : lseek(fd, 0, SEEK_CUR);
    struct undo_header header = {status.st_size, offset, 0};
    void *old_bytes = NULL;
    if (offset < status.st_size) {
        /* `fd` may be write-only or use O_DIRECT. */
        snprintf(file_path, sizeof file_path, "/proc/self/fd/%d", fd);
        int read_fd = open(file_path, O_RDONLY);
        old_bytes = malloc(length);
        header.length = pread(read_fd, old_bytes, length, offset);
        if (header.length < 0) abort();
        close(read_fd);
    }
    pthread_mutex_lock(&undo_mutex);
    append_undo_record(undo_path, header, old_bytes);
    pthread_mutex_unlock(&undo_mutex);
    free(old_bytes);
    return 0;
}

static off_t get_file_size(const char *path) {
    struct stat status;
    return stat(path, &status) ? 0 : status.st_size;
}

static int sync_file(long system_call, int fd) {
    struct stat status;
    char undo_path[PATH_MAX];
    if (!get_undo_path(fd, &status, undo_path)) return syscall(system_call, fd);
    pthread_mutex_lock(&undo_mutex);
    off_t synced_size = get_file_size(undo_path);
    pthread_mutex_unlock(&undo_mutex);
    if ((errno = inject_sync_faults()) || syscall(system_call, fd)) return -1;
    pthread_mutex_lock(&undo_mutex);
    if (get_file_size(undo_path) <= synced_size) unlink(undo_path);
    else append_undo_record(undo_path, (struct undo_header){SYNC_MARKER, synced_size, 0}, NULL);
    pthread_mutex_unlock(&undo_mutex);
    return 0;
}

int fsync(int fd) { return sync_file(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_file(SYS_fdatasync, fd); }

ssize_t write(int fd, const void *bytes, size_t length) {
    return prepare_write(fd, CURRENT_OFFSET, length) ? -1 : syscall(SYS_write, fd, bytes, length);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    return prepare_write(fd, offset, length) ? -1 : syscall(SYS_pwrite64, fd, bytes, length, offset);
}
