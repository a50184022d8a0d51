/* Sees each system call that names a file, in this process and all that it starts (seccomp_unotify(2)).
 *
 * One thread answers, without the GIL, which the caller may hold. It lets a call to the installation pass, serves
 * a held file from the plug-in's copy, and notes the others for file_calls.py. It is no barrier: Landlock is. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <dirent.h>
#include <fcntl.h>
#include <ftw.h>
#include <linux/filter.h>
#include <linux/fs.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdbool.h>
#include <stddef.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "asked.h"
#include "shadow.h"
#include "listings.h"
#include "links.h"
#include "forks.h"
#include "locks.h"
#include "processes.h"
#include "signals.h"

static sem_t is_filtered;

/* The notes that the caller's limit on locks leads to. They begin with its copy's root, its own folder,
 * the thread that sorts for itself, if listings are sorted at all, and its marks. */
static int open_notes(char *root) {
    struct rlimit mark;
    char link[64];
    if (prlimit(asked.pid, RLIMIT_LOCKS, NULL, &mark) || !mark.rlim_cur) return -1;
    snprintf(link, sizeof link, "/proc/%u/fd/%u", (unsigned)(mark.rlim_cur >> 32), (unsigned)mark.rlim_cur);
    int notes = open(link, O_RDWR | O_APPEND | O_CLOEXEC | O_NONBLOCK), seals = fcntl(notes, F_GET_SEALS);
    if (seals > 0 && (seals & 15) == F_SEAL_SHRINK && pread(notes, root, PATH_MAX - 1, 0) > 0) return notes;
    close(notes); /* its process has gone, and the number may be another's */
    return -1;
}

static int marks_in(const char *head) {
    for (int before = 3; before--;) head += strlen(head) + 1;
    return *head;
}

static bool is_in_first_lines(void) {
    char head[PATH_MAX + 3] = "";
    int notes = open_notes(head);
    return notes < 0 || (close(notes), marks_in(head) & IN_FIRST_LINES);
}

/* Whether a plug-in has written that file lately, or `writes` it now. */
static bool is_written(const char *path, bool writes) {
    static uint64_t hashes[4093];
    uint64_t hash = 0;
    while (*path) hash = hash * 1000003 + *path++;
    if (writes) hashes[hash % 4093] = hash;
    return hashes[hash % 4093] == hash;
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
static int judge_outside(int use, char *path, int notes) {
    struct stat found;
    Path kept;
    bool is_kept = is_in_shadow(path, kept, &found), is_there = is_kept || !stat(path, &found);
    if (is_there && !is_kept && is_among(resolved(path), unwatched)) return GO_ON;
    if (is_there && S_ISDIR(found.st_mode) && use == LOOK) return noted(notes, FOLDER, true, path, GO_ON);
    if (is_there && !S_ISREG(found.st_mode)) return GO_ON;
    if (is_replay) return is_kept || use == WRITE ? GO_ON : -ENOENT;
    if (!is_written(path, use == WRITE) && is_among(path, absent)) return -ENOENT;
    return noted(notes, use, is_there, path, GO_ON);
}

static int judge(const Call *call, int use, int flags, char *path, const char *root, int notes) {
    bool is_copy = is_within(path, root), is_free = !is_copy && is_among(path, unwatched);
    if (use == LIST) return is_free ? GO_ON : is_replay && !is_copy ? 0 : noted(notes, use, true, path, GO_ON);

    Path copy;
    struct stat found;
    if (!join(copy, is_copy ? "" : root, path, "")) return is_free ? GO_ON : judge_outside(use, path, notes);
    int mode = lstat(copy, &found) ? 0 : found.st_mode;
    bool is_link = S_ISLNK(mode);
    if (is_link && use != WRITE) mode = stat(copy, &found) ? 0 : found.st_mode; /* a check holds what is followed */
    bool stands_in = mode && is_stand_in(&found), is_listed = S_ISDIR(mode) && mode & S_ISVTX;
    if (is_free && is_listed && use != WRITE && access(path, F_OK)) is_free = false; /* as for a job's data */
    if (is_free && (!S_ISREG(mode) || is_link || stands_in || use == WRITE || call->kind == READ)) return GO_ON;
    if (is_copy && use == WRITE) {
        if (!stands_in || flags & O_EXCL || (call->kind != OPEN && call->kind != CUT)) return GO_ON;
        bool empties = call->kind == CUT ? !asked.data.args[1] : flags & O_TRUNC;
        return chmod(copy, S_IFMT | 0600) ? -errno : empties ? GO_ON : noted(notes, AMEND, true, copy, GO_ON);
    }
    if (stands_in && use == READ) return noted(notes, use, true, copy, -EACCES);
    if (S_ISREG(mode) && use == READ) { /* so that a check holds it, even if it is replaced later */
        int answer = noted(notes, is_link ? FOLLOW : READ, true, copy, GO_ON);
        if (answer > 0 && is_link && *shadow && flags & CHANGING) answer = move_aside(copy, needs_of_opening(flags));
        if (answer < 0) return answer;
    }
    if (is_copy && !stands_in) return mode ? GO_ON : noted(notes, use, false, path, GO_ON);
    bool lists = call->kind == OPEN && flags == (O_DIRECTORY | O_NONBLOCK | O_CLOEXEC); /* as opendir does */
    if (S_ISREG(mode) ? use != WRITE && call->kind != READ : is_listed && (use == LOOK || lists))
        return serve(call, copy, flags, &found);
    if (S_ISDIR(mode) && use == LOOK && access(path, F_OK)) return serve(call, copy, flags, &found);
    if (use == WRITE && !*shadow) make_folders_above(copy, strlen(root));
    return judge_outside(use, path, notes);
}

/* Libraries save through a new file that they open for reading too. Landlock would make it, and then deny that. */
static int answer_new_file(const Call *call, const char *path, int flags) {
    Path folder;
    if ((flags & (O_ACCMODE | O_CREAT | O_EXCL | O_PATH)) != (O_RDWR | O_CREAT | O_EXCL)) return GO_ON;
    join(folder, path, "", "");
    char *last = strrchr(folder, '/');
    if (!last || is_among(path, unwatched) || (last[1] = 0, is_among(resolved(folder), unwatched))) return GO_ON;
    return hand_over(path, (flags & ~O_ACCMODE) | O_WRONLY, asked.data.args[call->name.path + 2]);
}

/* Of a lock or a seek. */
static int answer_of_descriptor(void) {
    char link[64], root[PATH_MAX + 3] = "";
    snprintf(link, sizeof link, "/proc/%u/fd/%d", asked.pid, (int)asked.data.args[0]);
    if (asked.data.nr == SYS_lseek) return answer_seek(link);
    int notes = open_notes(root);
    return notes < 0 ? GO_ON : (close(notes), answer_lock(link, root));
}

static int answer_asked(void) {
    end_taking(asked.pid);
    if (asked.data.nr == SYS_lseek || asked.data.nr == SYS_flock || asked.data.nr == SYS_fcntl) return answer_of_descriptor();
    const Call *call = CALLS;
    while (call->number != asked.data.nr) call++;
#ifdef SYS_creat
    if (call->number == SYS_creat) /* as the `open` that it stands for */
        asked.data.args[2] = asked.data.args[1], asked.data.args[1] = O_WRONLY | O_CREAT | O_TRUNC;
#endif
    int kind = call->kind, flags = kind == OPEN || kind == ACCESS ? asked.data.args[call->name.path + 1] : 0;
    int use = kind >= MAKE ? WRITE : kind < OPEN ? kind : LOOK;
    if (kind == OPEN && !(flags & O_PATH)) use = flags & WRITING ? WRITE : READ;
    Path path, kept;
    char root[PATH_MAX + 3] = "";
    if (!get_path(call, call->name, path)) return *shadow && kind >= MODE ? -EPERM : GO_ON;
    if (kind == ATTRIBUTES) return is_in_shadow(path, kept, &(struct stat){0}) ? 0 : GO_ON; /* as for `shutil.copy2` */
    int notes = kind < MODE ? open_notes(root) : -1;
    const char *of_fork = root + strlen(root) + 1, *sorter = of_fork + strlen(of_fork) + 1;
    if (kind == TEXT) return notes < 0 || (close(notes), !*sorter) ? GO_ON : answer_link(call, path, root);
    int answer = notes < 0 ? GO_ON : judge(call, use, flags, path, root, notes);
    struct stat found;
    if (answer == GO_ON && (use == READ || kind >= MODE) && !stat(path, &found) && is_stand_in(&found) &&
        is_within(resolved(path), unwatched)) {
        join(path, resolved(path), "", ""); /* under any name it keeps its mark, and gives none of its zeros */
        answer = use != READ ? 0 : notes < 0 ? -EACCES : noted(notes, READ, true, path, -EACCES);
    }
    if (notes >= 0) close(notes);
    if (answer == GO_ON && notes >= 0 && *of_fork && use != LIST)
        answer = answer_fork(call, path, flags, root, of_fork);
    if (answer == GO_ON && use == LIST) return list(path, notes >= 0 && *sorter && atoi(sorter) != (int)asked.pid);
    bool changes = use == WRITE || (kind == OPEN && use == READ && flags & CHANGING);
    if (answer == GO_ON && kind == OPEN && use == READ && !changes && marks_in(root) & SEES_NO_PROCESSES && is_within(path, "/proc"))
        answer = answer_of_process(path, flags);
    if (answer == GO_ON && !*shadow && notes >= 0 && kind == OPEN) return answer_new_file(call, path, flags);
    if (answer != GO_ON || !*shadow) return answer;
    if ((owns_all = is_for_first_lines && !is_in_first_lines())) return changes ? divert(call, path) : GO_ON;
    bool has_left = leave_shadow(path);
    if (changes) return is_diverted(call, path, flags) ? divert(call, path) : GO_ON;
    if (has_left && !is_in_shadow(path, kept, &found)) return stat(path, &found) ? -errno : serve(call, path, flags, &found);
    if (kind == OPEN && flags & O_DIRECTORY) join(last_opened, path, "", "");
    return is_in_shadow(path, kept, &found) ? serve(call, kept, flags, &found) : is_gone(path) ? -ENOENT : GO_ON;
}

static void respond(void) {
    int answer = answer_asked();
    struct seccomp_notif_resp response = {asked.id, 0, answer < 0 ? answer : 0};
    response.flags = answer == GO_ON ? SECCOMP_USER_NOTIF_FLAG_CONTINUE : 0;
    if (answer != ANSWERED) ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
}

/* Nothing tells when a lock ends, so those that wait for one are tried again until another call comes. */
static void retry_waiting(void) {
    for (int count; (count = waiting_count);) {
        waiting_count = 0;
        for (int at = 0; at < count; at++)
            if (asked = waiting[at], !ioctl(listener, SECCOMP_IOCTL_NOTIF_ID_VALID, &asked.id)) respond();
        if (waiting_count && poll(&(struct pollfd){listener, POLLIN}, 1, 1)) return;
    }
}

static void *answer_all(void *unused) {
    while (sem_wait(&is_filtered)) {}
    sched_setscheduler(0, SCHED_OTHER, &(struct sched_param){0}); /* the batch class would wait for a turn */
    ioctl(listener, SECCOMP_IOW(4, __u64), 1L); /* from Linux 6.6 on, answer on the caller's core */
    while (true) {
        retry_waiting();
        memset(&asked, 0, sizeof asked);
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &asked)) {
            if (errno == EINTR || errno == ENOENT) continue; /* one of us was paused or killed */
            return NULL;
        }
        respond();
    }
}

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define IF(test, value, length) BPF_JUMP(BPF_JMP | test, value, 0, length)
#define RETURN(action) BPF_STMT(BPF_RET, SECCOMP_RET_##action)

/* A call that could reach a file unseen is said not to exist, and so is each one since Linux 6.6. */
static int new_listener(void) {
    enum { IO_URING_SETUP = 425, OPENAT2 = 437, FCHMODAT2 = 452 };
    const struct sock_filter first[] = {
        LOAD(nr),
        IF(BPF_JGE, FCHMODAT2, 1), RETURN(ERRNO | ENOSYS),
        IF(BPF_JEQ, OPENAT2, 1), RETURN(ERRNO | ENOSYS),
        IF(BPF_JEQ, IO_URING_SETUP, 1), RETURN(ERRNO | ENOSYS),
        IF(BPF_JEQ, SYS_newfstatat, 4), /* which also stands for fstat */
            LOAD(args[3]), IF(BPF_JSET, AT_EMPTY_PATH, 1), RETURN(ALLOW), RETURN(USER_NOTIF),
        IF(BPF_JEQ, SYS_flock, 1), RETURN(USER_NOTIF),
        IF(BPF_JEQ, SYS_fcntl, 10),
            LOAD(args[1]),
            IF(BPF_JEQ, F_SETLK, 1), RETURN(USER_NOTIF), IF(BPF_JEQ, F_SETLKW, 1), RETURN(USER_NOTIF),
            IF(BPF_JEQ, F_OFD_SETLK, 1), RETURN(USER_NOTIF), IF(BPF_JEQ, F_OFD_SETLKW, 1), RETURN(USER_NOTIF),
            RETURN(ALLOW),
        IF(BPF_JEQ, SYS_lseek, 7), /* unless it only asks, or goes to the end */
            LOAD(args[2]), IF(BPF_JEQ, SEEK_SET, 1), RETURN(USER_NOTIF),
            LOAD(args[1]), IF(BPF_JEQ, 0, 1), RETURN(ALLOW), RETURN(USER_NOTIF),
        IF(BPF_JEQ, SYS_ioctl, 6), /* as of chattr(1) */
            LOAD(args[1]),
            IF(BPF_JEQ, FS_IOC_SETFLAGS, 1), RETURN(ERRNO | EOPNOTSUPP),
            IF(BPF_JEQ, FS_IOC_FSSETXATTR, 1), RETURN(ERRNO | EOPNOTSUPP),
            RETURN(ALLOW),
    };
    enum { FIRST = sizeof first / sizeof *first, LENGTH = FIRST + CALL_COUNT + 2 };
    struct sock_filter program[LENGTH] = {[LENGTH - 2] = RETURN(ALLOW), RETURN(USER_NOTIF)};
    memcpy(program, first, sizeof first);
    for (int at = 0; at < CALL_COUNT; at++)
        program[FIRST + at] = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ, CALLS[at].number, CALL_COUNT - at, 0);
    /* Before Linux 5.16 a filter would otherwise turn off speculation, which slows all arithmetic. */
    int flags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L);
    /* From Linux 5.19 on, a call that the thread has received waits for its answer despite signals. */
    enum { WAIT_KILLABLE_RECV = 1 << 5 };
    struct sock_fprog filter = {LENGTH, program};
    int made = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags | WAIT_KILLABLE_RECV, &filter);
    return made < 0 && errno == EINVAL ? syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &filter) : made;
}

static PyObject *start(PyObject *module, PyObject *arguments) {
    Py_ssize_t length;
    if (!PyArg_ParseTuple(arguments, "y#y#pypy#y#y#", &unwatched, &length, &absent, &length, &is_replay, &shadow,
                          &is_for_first_lines, &own, &length, &diverted, &length, &barred, &length))
        return NULL;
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

static PyObject *outlast(PyObject *module, PyObject *arguments) {
    int signal;
    if (!PyArg_ParseTuple(arguments, "i", &signal)) return NULL;
    repeat_calls_after(signal);
    Py_RETURN_NONE;
}

PyMODINIT_FUNC PyInit__file_calls(void) {
    static PyMethodDef functions[] = {{"start", start, METH_VARARGS}, {"outlast", outlast, METH_VARARGS}, {NULL}};
    static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_file_calls", NULL, -1, functions};
    return PyModule_Create(&definition);
}
