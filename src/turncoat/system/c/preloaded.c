/* Is loaded before the C library, and stands in for those of its functions that no thread can answer for a caller.
 *
 * It is no barrier: a program that goes past it is only refused. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/fs.h>
#include <linux/fsverity.h>
#include <linux/seccomp.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/un.h>
#include <unistd.h>
#include <utime.h>

#include "labels.h"
#include "outward_calls.h"
#include "own_limits.h"

/* A folder that was made in a check lies in the shadow (shadow.h), where only a descriptor leads. */
int chdir(const char *path) {
    if (!syscall(SYS_chdir, path)) return 0;
    int folder = errno == ENOENT ? open(path, O_RDONLY | O_DIRECTORY | O_CLOEXEC) : -1;
    if (folder < 0) return -1;
    int result = fchdir(folder);
    close(folder);
    return result;
}
