/* The calls that name a file, and how the one that waits for its answer is read and answered. */

enum { READ = 'r', LOOK = 'l', LIST = 'd', FOLDER = 'f', FOLLOW = 'h', AMEND = 'a', WRITE = 'w', OPEN, STAT, STATX, ACCESS, ATTRIBUTES, TEXT };
/* These change what they name. Landlock governs all but the last two: a mode, and an owner, date or attribute. */
enum { MAKE = 128, REMOVE, MOVE, LINK, SYMLINK, CUT, MODE, LABEL };
enum { NONE = -1, GO_ON = 1, ANSWERED = 2 }; /* any other answer is the call's result: 0, or minus an errno */
enum { SEES_NO_PROCESSES = 1, IN_FIRST_LINES = 2 }; /* marks of a caller */
enum { WRITING = O_WRONLY | O_TRUNC | O_EXCL | O_APPEND, CHANGING = WRITING | O_RDWR | O_CREAT };

typedef char Path[PATH_MAX];

typedef struct {
    int folder, path; /* places among the arguments */
} Name;

typedef struct {
    int number, kind;
    Name name, old; /* the second only for a move or a link */
} Call;

static const Call CALLS[] = {
    {SYS_newfstatat, STAT, {0, 1}},
    {SYS_statx, STATX, {0, 1}},
    {SYS_openat, OPEN, {0, 1}},
    {SYS_faccessat, ACCESS, {0, 1}},
    {SYS_faccessat2, ACCESS, {0, 1}},
    {SYS_readlinkat, TEXT, {0, 1}},
    {SYS_listxattr, ATTRIBUTES, {NONE, 0}},
    {SYS_llistxattr, ATTRIBUTES, {NONE, 0}},
    {SYS_execve, READ, {NONE, 0}},
    {SYS_getdents64, LIST, {0, NONE}},
    {SYS_mkdirat, MAKE, {0, 1}},
    {SYS_mknodat, MAKE, {0, 1}},
    {SYS_unlinkat, REMOVE, {0, 1}},
    {SYS_renameat2, MOVE, {2, 3}, {0, 1}},
    {SYS_linkat, LINK, {2, 3}, {0, 1}},
    {SYS_symlinkat, SYMLINK, {1, 2}},
    {SYS_truncate, CUT, {NONE, 0}},
    {SYS_fchmodat, MODE, {0, 1}},
    {SYS_fchmod, LABEL, {0, NONE}},
    {SYS_fchownat, LABEL, {0, 1}},
    {SYS_fchown, LABEL, {0, NONE}},
    {SYS_utimensat, LABEL, {0, 1}},
    {SYS_setxattr, LABEL, {NONE, 0}},
    {SYS_lsetxattr, LABEL, {NONE, 0}},
    {SYS_fsetxattr, LABEL, {0, NONE}},
    {SYS_removexattr, LABEL, {NONE, 0}},
    {SYS_lremovexattr, LABEL, {NONE, 0}},
    {SYS_fremovexattr, LABEL, {0, NONE}},
#ifdef SYS_renameat
    {SYS_renameat, MOVE, {2, 3}, {0, 1}},
#endif
#ifdef SYS_open
    {SYS_open, OPEN, {NONE, 0}},
    {SYS_stat, STAT, {NONE, 0}},
    {SYS_lstat, STAT, {NONE, 0}},
    {SYS_access, ACCESS, {NONE, 0}},
    {SYS_readlink, TEXT, {NONE, 0}},
    {SYS_creat, OPEN, {NONE, 0}},
    {SYS_mkdir, MAKE, {NONE, 0}},
    {SYS_unlink, REMOVE, {NONE, 0}},
    {SYS_rmdir, REMOVE, {NONE, 0}},
    {SYS_rename, MOVE, {NONE, 1}, {NONE, 0}},
    {SYS_link, LINK, {NONE, 1}, {NONE, 0}},
    {SYS_symlink, SYMLINK, {NONE, 1}},
    {SYS_chmod, MODE, {NONE, 0}},
    {SYS_chown, LABEL, {NONE, 0}},
    {SYS_lchown, LABEL, {NONE, 0}},
    {SYS_utime, LABEL, {NONE, 0}},
    {SYS_utimes, LABEL, {NONE, 0}},
    {SYS_futimesat, LABEL, {0, 1}},
#endif
};
enum { CALL_COUNT = sizeof CALLS / sizeof *CALLS };

static int listener;
static struct seccomp_notif asked;

static bool is_within(const char *path, const char *folder) {
    size_t length = strcmp(folder, "/") ? strlen(folder) : 0;
    return !strncmp(path, folder, length) && (!path[length] || path[length] == '/');
}

/* Of paths that are each ended by a zero byte. */
static bool is_among(const char *path, const char *paths) {
    for (const char *each = paths; *each; each += strlen(each) + 1)
        if (is_within(path, each)) return true;
    return false;
}

/* False if it does not fit. A part may lie in `whole`. */
static bool join(Path whole, const char *start, const char *middle, const char *end) {
    Path made;
    int length = snprintf(made, sizeof made, "%s%s%s", start, middle, end);
    return length < PATH_MAX && memcpy(whole, made, length + 1);
}

static bool read_link(const char *link, Path target) {
    ssize_t length = readlink(link, target, PATH_MAX - 1);
    target[length < 0 ? 0 : length] = 0;
    return length > 0;
}

/* Where a path leads, through all links. Empty if nothing is there. */
static const char *resolved(const char *path) {
    static Path real;
    char link[64];
    int place = open(path, O_PATH | O_CLOEXEC);
    snprintf(link, sizeof link, "/proc/self/fd/%d", place);
    read_link(link, real);
    close(place);
    return real;
}

static bool get_text(int place, Path text) {
    *text = 0;
    char *at = place == NONE ? NULL : (char *)asked.data.args[place];
    if (!at) return true;
    size_t on_page = PATH_MAX - (size_t)at % PATH_MAX; /* the next may not be mapped */
    struct iovec ours = {text, PATH_MAX}, theirs[] = {{at, on_page}, {at + on_page, PATH_MAX - on_page}};
    ssize_t length = process_vm_readv(asked.pid, &ours, 1, theirs, 2, 0);
    return length > 0 && memchr(text, 0, length);
}

/* The caller's path. A relative one follows its folder and "/./". */
static bool get_path(const Call *call, Name name, Path path) {
    Path text;
    char link[64];
    if (!get_text(name.path, text) || !(*text || call->kind == LIST || call->kind == LABEL)) return false;
    if (*text == '/') return join(path, text, "", "");
    int folder = name.folder == NONE ? AT_FDCWD : (int)asked.data.args[name.folder];
    snprintf(link, sizeof link, folder == AT_FDCWD ? "/proc/%u/cwd" : "/proc/%u/fd/%d", asked.pid, folder);
    return read_link(link, path) && join(path, path, *text ? "/./" : "", text);
}

static int put_result(int place, void *result, size_t bytes) {
    struct iovec ours = {result, bytes}, theirs = {(void *)asked.data.args[place], bytes};
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_ID_VALID, &asked.id)) return ANSWERED;
    return process_vm_writev(asked.pid, &ours, 1, &theirs, 1, 0) < 0 ? -errno : 0;
}

static bool give_count(size_t bytes) {
    return !ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &(struct seccomp_notif_resp){asked.id, bytes});
}

/* Answer a call to open with that file. A pipe's other end is not waited for, since all callers wait for us. */
static int hand_over(const char *path, int flags, mode_t mode) {
    int file = open(path, flags | O_NONBLOCK | O_CLOEXEC, mode);
    if (file < 0) return -errno;
    fcntl(file, F_SETFL, flags);
    /* With SECCOMP_ADDFD_FLAG_SEND, a pause of this thread would leave the caller with descriptor 0. */
    struct seccomp_notif_addfd given = {asked.id, 0, file, 0, flags & O_CLOEXEC};
    int number = ioctl(listener, SECCOMP_IOCTL_NOTIF_ADDFD, &given), answer = number < 0 ? -errno : ANSWERED;
    close(file);
    if (number >= 0) give_count(number);
    return answer;
}
