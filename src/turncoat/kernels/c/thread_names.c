/* Preloaded where CUDA runs in a job's sandbox, and no module of Python.
 *
 * NVIDIA's driver names its threads through /proc, and fails if it cannot. Landlock could allow that only with all
 * of /proc, so the names go nowhere instead.
 */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fnmatch.h>
#include <stdio.h>

FILE *fopen(const char *path, const char *mode) {
    FILE *(*usual)(const char *, const char *) = dlsym(RTLD_NEXT, "fopen");
    return usual(mode[0] == 'w' && !fnmatch("/proc/*/task/*/comm", path, FNM_PATHNAME) ? "/dev/null" : path, mode);
}

FILE *fopen64(const char *path, const char *mode) { return fopen(path, mode); }
