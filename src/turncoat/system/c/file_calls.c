/* Sees each system call that names a file, in this process and all that it starts (seccomp_unotify(2)).
 *
 * One thread answers, without the GIL, which the caller may hold. It lets a call to the installation pass, serves
 * a held file from the plug-in's copy, and notes the others for file_calls.py. It is no barrier: Landlock is. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdbool.h>
#include <stddef.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

enum { READ = 'r', LOOK = 'l', LIST = 'd', FOLDER = 'f', WRITE = 'w', OPEN, STAT, STATX, ACCESS };
enum { NONE = -1, GO_ON = 1, ANSWERED = 2 }; /* any other answer is the call's result: 0, or minus an errno */
enum { WRITING = O_WRONLY | O_TRUNC | O_EXCL | O_APPEND };

typedef struct {
    int number, kind, folder, path; /* the last two are places among the arguments */
} Call;

static const Call CALLS[] = {
    {SYS_newfstatat, STAT, 0, 1}, /* first, since `start` lets it pass where it stands for fstat */
    {SYS_statx, STATX, 0, 1},       {SYS_openat, OPEN, 0, 1},     {SYS_faccessat, ACCESS, 0, 1},
    {SYS_faccessat2, ACCESS, 0, 1}, {SYS_execve, READ, NONE, 0},  {SYS_getdents64, LIST, 0, NONE},
    {SYS_unlinkat, WRITE, 0, 1},    {SYS_renameat2, WRITE, 2, 3}, {SYS_mkdirat, WRITE, 0, 1},
#ifdef SYS_renameat
    {SYS_renameat, WRITE, 2, 3},
#endif
#ifdef SYS_open
    {SYS_open, OPEN, NONE, 0},      {SYS_stat, STAT, NONE, 0},    {SYS_lstat, STAT, NONE, 0},
    {SYS_access, ACCESS, NONE, 0},  {SYS_unlink, WRITE, NONE, 0}, {SYS_rename, WRITE, NONE, 1},
    {SYS_mkdir, WRITE, NONE, 0},
#endif
};
enum { CALL_COUNT = sizeof CALLS / sizeof *CALLS };

static int listener;
static sem_t is_filtered;
static const char *unwatched; /* paths, each ended by a zero byte. The first holds the copies */
static const char *absent;    /* likewise: those that stay so for the run */
static int is_replay;
static struct seccomp_notif asked;

static bool is_within(const char *path, const char *folder) {
    size_t length = strlen(folder);
    return !strncmp(path, folder, length) && (!path[length] || path[length] == '/');
}

static bool is_among(const char *path, const char *paths) {
    for (const char *each = paths; *each; each += strlen(each) + 1)
        if (is_within(path, each)) return true;
    return false;
}

/* The caller's path. A relative one follows its folder and "/./". */
static bool get_path(const Call *call, char *path) {
    char name[PATH_MAX] = "", link[64];
    if (call->path != NONE) {
        char *at = (char *)asked.data.args[call->path];
        size_t on_page = PATH_MAX - (size_t)at % PATH_MAX; /* the next may not be mapped */
        struct iovec ours = {name, PATH_MAX - 1}, theirs[] = {{at, on_page}, {at + on_page, PATH_MAX - on_page}};
        if (process_vm_readv(asked.pid, &ours, 1, theirs, 2, 0) < 0 || !*name) return false;
    }
    if (*name == '/') return strcpy(path, name);
    int folder = call->folder == NONE ? AT_FDCWD : (int)asked.data.args[call->folder];
    sprintf(link, folder == AT_FDCWD ? "/proc/%u/cwd" : "/proc/%u/fd/%d", asked.pid, folder);
    ssize_t length = readlink(link, path, PATH_MAX);
    return length > 0 && sprintf(path + length, *name ? "/./%s" : "%s", name) >= 0;
}

/* The notes that the caller's limit on locks leads to. They begin with the root of its copy. */
static int open_notes(char *root) {
    struct rlimit mark;
    char link[64];
    if (prlimit(asked.pid, RLIMIT_LOCKS, NULL, &mark) || !mark.rlim_cur) return -1;
    sprintf(link, "/proc/%u/fd/%u", (unsigned)(mark.rlim_cur >> 32), (unsigned)mark.rlim_cur);
    int notes = open(link, O_RDWR | O_APPEND | O_CLOEXEC | O_NONBLOCK), seals = fcntl(notes, F_GET_SEALS);
    if (seals > 0 && (seals & 15) == F_SEAL_SHRINK && pread(notes, root, PATH_MAX - 1, 0) > 0) return notes;
    close(notes); /* its process has gone, and the number may be another's */
    return -1;
}

static int put_result(int place, void *result, size_t bytes) {
    struct iovec ours = {result, bytes}, theirs = {(void *)asked.data.args[place], bytes};
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_ID_VALID, &asked.id)) return ANSWERED;
    return process_vm_writev(asked.pid, &ours, 1, &theirs, 1, 0) < 0 ? -errno : 0;
}

static int hand_over(int file, int flags) {
    if (file < 0) return -errno;
    struct seccomp_notif_addfd given = {asked.id, SECCOMP_ADDFD_FLAG_SEND, file, 0, flags & O_CLOEXEC};
    int answer = ioctl(listener, SECCOMP_IOCTL_NOTIF_ADDFD, &given) < 0 ? -errno : ANSWERED;
    close(file);
    return answer;
}

/* Where a path leads, through all links. */
static const char *resolved(const char *path) {
    static char real[PATH_MAX];
    char link[64];
    int place = open(path, O_PATH | O_CLOEXEC);
    sprintf(link, "/proc/self/fd/%d", place);
    ssize_t length = readlink(link, real, PATH_MAX - 1);
    real[length < 0 ? 0 : length] = 0;
    close(place);
    return real;
}

/* Whether a plug-in has written that file lately, or `writes` it now. */
static bool is_written(const char *path, bool writes) {
    static uint64_t hashes[4093];
    uint64_t hash = 0;
    while (*path) hash = hash * 1000003 + *path++;
    if (writes) hashes[hash % 4093] = hash;
    return hashes[hash % 4093] == hash;
}

/* Make the call on that file instead. */
static int serve(const Call *call, const char *file, int flags, struct stat *found) {
    struct statx more;
    switch (call->kind) {
    case OPEN: /* a link gets the caller nothing that only this process may read, such as the manifest */
        file = resolved(file);
        if (is_among(file, unwatched) && !is_within(file, unwatched)) return -EACCES;
        return hand_over(open(file, flags | O_NOFOLLOW | O_CLOEXEC, 0600), flags);
    case ACCESS: return access(file, flags & X_OK) ? -errno : 0;
    case STAT: return put_result(call->path + 1, found, sizeof *found);
    case STATX: return statx(AT_FDCWD, file, 0, STATX_BASIC_STATS, &more) ? -errno : put_result(4, &more, sizeof more);
    }
    return GO_ON;
}

/* Returns `answer`, unless the note cannot be made. */
static int noted(int notes, char use, bool is_there, char *path, int answer) {
    struct iovec parts[] = {{(char[]){use, '0' + is_there}, 2}, {path, strlen(path) + 1}};
    return writev(notes, parts, 2) < 0 ? -errno : answer;
}

/* A plug-in has been told that the copy's folders exist, so it must be able to write in them. */
static void make_folders_above(char *copy, size_t root_length) {
    struct stat found;
    for (char *end = copy + root_length; (end = strchr(end + 1, '/')); *end = '/') {
        *end = 0;
        if (!stat(copy, &found) && S_ISDIR(found.st_mode)) mkdir(copy + root_length, 0777);
    }
}

/* Of a path that the copy lacks. A folder is asked for before it is written in, so a replay hides none. */
static int judge_outside(const Call *call, int use, int flags, char *path, int notes) {
    struct stat found;
    bool is_there = !stat(path, &found);
    if (is_there && is_among(resolved(path), unwatched)) return GO_ON;
    if (is_there && S_ISDIR(found.st_mode) && use == LOOK) return noted(notes, FOLDER, true, path, GO_ON);
    if (is_there && !S_ISREG(found.st_mode)) return GO_ON;
    if (!is_written(path, use == WRITE) && (is_replay || is_among(path, absent))) return -ENOENT;
    if (!is_replay) return noted(notes, use, is_there, path, GO_ON);
    bool writes_over = is_there && use == WRITE && call->kind == OPEN && !(flags & O_EXCL);
    return writes_over ? hand_over(memfd_create("", MFD_CLOEXEC), flags) : GO_ON; /* it may have looked absent */
}

static int judge(const Call *call, char *path, const char *root, int notes) {
    int flags = asked.data.args[call->path + 1], use = call->kind < OPEN ? call->kind : LOOK;
    if (call->kind == OPEN && !(flags & O_PATH)) use = flags & WRITING ? WRITE : READ;
    bool is_copy = is_within(path, root);
    if (!is_copy && is_among(path, unwatched)) return GO_ON;
    if (use == LIST) return is_replay && !is_copy ? 0 : noted(notes, use, true, path, GO_ON);

    char copy[4 * PATH_MAX];
    struct stat found;
    sprintf(copy, "%s%s", is_copy ? "" : root, path);
    int mode = stat(copy, &found) ? 0 : found.st_mode;
    bool is_stand_in = S_ISREG(mode) && mode & S_ISVTX, is_listed = S_ISDIR(mode) && mode & S_ISVTX;
    if (is_copy && use == WRITE) return is_stand_in && chmod(copy, 0600) ? -errno : GO_ON;
    if (is_stand_in && use == READ) return noted(notes, use, true, copy, -EACCES);
    if (is_copy && !is_stand_in) return mode ? GO_ON : noted(notes, use, false, path, GO_ON);
    bool lists = call->kind == OPEN && flags == (O_DIRECTORY | O_NONBLOCK | O_CLOEXEC); /* as opendir does */
    if (S_ISREG(mode) ? use != WRITE && call->kind != READ : is_listed && (use == LOOK || lists))
        return serve(call, copy, flags, &found);
    if (S_ISDIR(mode) && use == LOOK && access(path, F_OK)) return serve(call, copy, flags, &found);
    if (use == WRITE) make_folders_above(copy, strlen(root));
    return judge_outside(call, use, flags, path, notes);
}

static int answer_asked(void) {
    const Call *call = CALLS;
    while (call->number != asked.data.nr) call++;
    char path[3 * PATH_MAX], root[PATH_MAX] = "";
    int notes = get_path(call, path) ? open_notes(root) : -1;
    if (notes < 0) return GO_ON;
    int answer = judge(call, path, root, notes);
    close(notes);
    return answer;
}

static void *answer_all(void *unused) {
    while (sem_wait(&is_filtered)) {}
    sched_setscheduler(0, SCHED_OTHER, &(struct sched_param){0}); /* the batch class would wait for a turn */
    ioctl(listener, SECCOMP_IOW(4, __u64), 1L); /* from Linux 6.6 on, answer on the caller's core */
    while (true) {
        memset(&asked, 0, sizeof asked);
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &asked)) {
            if (errno == EINTR || errno == ENOENT) continue; /* one of us was paused or killed */
            return NULL;
        }
        int answer = answer_asked();
        struct seccomp_notif_resp response = {asked.id, 0, answer < 0 ? answer : 0};
        response.flags = answer == GO_ON ? SECCOMP_USER_NOTIF_FLAG_CONTINUE : 0;
        if (answer != ANSWERED) ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
    }
}

static int new_listener(void) {
    struct sock_filter program[CALL_COUNT + 5] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ, CALLS[0].number, 0, 2),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[3])),
        BPF_JUMP(BPF_JMP | BPF_JSET, AT_EMPTY_PATH, CALL_COUNT - 1, CALL_COUNT),
        [CALL_COUNT + 3] = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF),
    };
    for (int at = 1; at < CALL_COUNT; at++)
        program[at + 3] = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ, CALLS[at].number, CALL_COUNT - at, 0);
    /* Before Linux 5.16 a filter would otherwise turn off speculation, which slows all arithmetic. */
    int flags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L);
    return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &(struct sock_fprog){CALL_COUNT + 5, program});
}

static PyObject *start(PyObject *module, PyObject *arguments) {
    Py_ssize_t length;
    if (!PyArg_ParseTuple(arguments, "y#y#p", &unwatched, &length, &absent, &length, &is_replay)) return NULL;
    Py_INCREF(arguments);
    pthread_t thread; /* made first, or the filter would hold it too */
    sigset_t all, before;
    sem_init(&is_filtered, 0, 0);
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    int error = pthread_create(&thread, NULL, answer_all, NULL);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    if ((errno = error)) return PyErr_SetFromErrno(PyExc_OSError);
    listener = new_listener();
    sem_post(&is_filtered);
    return PyBool_FromLong(listener >= 0);
}

PyMODINIT_FUNC PyInit__file_calls(void) {
    static PyMethodDef functions[] = {{"start", start, METH_VARARGS}, {NULL}};
    static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_file_calls", NULL, -1, functions};
    return PyModule_Create(&definition);
}
