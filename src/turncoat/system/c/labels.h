/* What the filter refuses a job, labels.py does for it if the file is its own. So `chmod`, `cp -p` and `tar` work. */

enum { MODE, OWNER, DATES, LIMIT };
enum { NO_FILE = -1 };
enum { NAME_BYTES = 32, PASSWORD_BYTES = 32 }; /* which follow each other in the variable */

typedef struct {
    int64_t kind, values[4];
    char password[PASSWORD_BYTES];
} Change;

/* Returns an errno, or 0. */
static int ask(const char *address, int file, Change change) {
    struct sockaddr_un to = {AF_UNIX};
    memcpy(to.sun_path + 1, address, NAME_BYTES);
    memcpy(change.password, address + NAME_BYTES, PASSWORD_BYTES);
    int ends[2], error = EPERM;
    if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends)) return errno;
    int files[] = {file == NO_FILE ? ends[1] : file, ends[1]}, sender = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    union {
        struct cmsghdr head;
        char room[CMSG_SPACE(sizeof files)];
    } rights = {{.cmsg_len = CMSG_LEN(sizeof files), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
    memcpy(CMSG_DATA(&rights.head), files, sizeof files);
    struct msghdr message = {
        .msg_name = &to, .msg_namelen = offsetof(struct sockaddr_un, sun_path) + 1 + NAME_BYTES,
        .msg_iov = &(struct iovec){&change, sizeof change}, .msg_iovlen = 1,
        .msg_control = &rights, .msg_controllen = sizeof rights};
    char name[16];
    prctl(PR_GET_NAME, name), prctl(PR_SET_NAME, "awaits-device"); /* a paused node is no hang: see hangs.py */
    while (sendmsg(sender, &message, MSG_NOSIGNAL) < 0 && errno == EINTR) {}
    close(sender), close(ends[1]);
    while (read(ends[0], &error, sizeof error) < 0 && errno == EINTR) {}
    close(ends[0]);
    prctl(PR_SET_NAME, name);
    return error;
}

/* Takes the result of a system call, which only a sandbox refuses with a node to ask. */
static const char *whom_to_ask(long result) {
    const char *address = result && errno == EPERM ? getenv("TURNCOAT_LABELS") : NULL;
    return address && strlen(address) == NAME_BYTES + PASSWORD_BYTES ? address : NULL;
}

/* No path means `folder` itself. */
static int or_ask(long result, int folder, const char *path, int flags, Change change) {
    const char *address = whom_to_ask(result);
    if (!address) return result;
    bool is_named = path && (*path || !(flags & AT_EMPTY_PATH));
    int how = O_PATH | O_CLOEXEC | (flags & AT_SYMLINK_NOFOLLOW ? O_NOFOLLOW : 0);
    int file = is_named ? openat(folder, path, how) : folder;
    struct stat found;
    if ((is_named && file < 0) || fstat(file, &found)) return -1;
    /* A stand-in keeps its mark, unless file_calls.c takes it off by a mode with all bits of the type. */
    bool is_meant = change.kind == MODE && (change.values[0] & S_ISVTX || (change.values[0] & S_IFMT) == S_IFMT);
    bool stays = S_ISREG(found.st_mode) && found.st_mode & S_ISVTX && !is_meant;
    int error = stays ? 0 : ask(address, file, change);
    if (is_named) close(file);
    return error ? errno = error, -1 : 0;
}

static int set_mode(int folder, const char *path, mode_t mode, int flags) {
    struct stat found;
    if (flags & AT_SYMLINK_NOFOLLOW && !fstatat(folder, path, &found, flags) && S_ISLNK(found.st_mode))
        return errno = EOPNOTSUPP, -1;
    long result = path ? syscall(SYS_fchmodat, folder, path, mode) : syscall(SYS_fchmod, folder, mode);
    return or_ask(result, folder, path, 0, (Change){MODE, {mode}});
}

static int set_owner(int folder, const char *path, uid_t user, gid_t group, int flags) {
    long result = path ? syscall(SYS_fchownat, folder, path, user, group, flags) : syscall(SYS_fchown, folder, user, group);
    return or_ask(result, folder, path, flags, (Change){OWNER, {user, group}});
}

static int set_dates(int folder, const char *path, const struct timespec *at, int flags) {
    long result = syscall(SYS_utimensat, folder, path, at, flags);
    Change change = {DATES, {0, UTIME_NOW, 0, UTIME_NOW}};
    if (at) change = (Change){DATES, {at[0].tv_sec, at[0].tv_nsec, at[1].tv_sec, at[1].tv_nsec}};
    return or_ask(result, folder, path, flags, change);
}

static int set_coarse_dates(int folder, const char *path, const struct timeval *at, int flags) {
    if (!at) return set_dates(folder, path, NULL, flags);
    struct timespec fine[] = {{at[0].tv_sec, at[0].tv_usec * 1000}, {at[1].tv_sec, at[1].tv_usec * 1000}};
    return set_dates(folder, path, fine, flags);
}

int chmod(const char *path, mode_t mode) { return set_mode(AT_FDCWD, path, mode, 0); }
int lchmod(const char *path, mode_t mode) { return set_mode(AT_FDCWD, path, mode, AT_SYMLINK_NOFOLLOW); }
int fchmod(int file, mode_t mode) { return set_mode(file, NULL, mode, 0); }
int fchmodat(int folder, const char *path, mode_t mode, int flags) { return set_mode(folder, path, mode, flags); }

int chown(const char *path, uid_t user, gid_t group) { return set_owner(AT_FDCWD, path, user, group, 0); }
int lchown(const char *path, uid_t user, gid_t group) { return set_owner(AT_FDCWD, path, user, group, AT_SYMLINK_NOFOLLOW); }
int fchown(int file, uid_t user, gid_t group) { return set_owner(file, NULL, user, group, 0); }
int fchownat(int folder, const char *path, uid_t user, gid_t group, int flags) {
    return set_owner(folder, path, user, group, flags);
}

int utimensat(int folder, const char *path, const struct timespec at[2], int flags) { return set_dates(folder, path, at, flags); }
int futimens(int file, const struct timespec at[2]) { return set_dates(file, NULL, at, 0); }
int utimes(const char *path, const struct timeval at[2]) { return set_coarse_dates(AT_FDCWD, path, at, 0); }
int lutimes(const char *path, const struct timeval at[2]) { return set_coarse_dates(AT_FDCWD, path, at, AT_SYMLINK_NOFOLLOW); }
int futimes(int file, const struct timeval at[2]) { return set_coarse_dates(file, NULL, at, 0); }
int utime(const char *path, const struct utimbuf *at) {
    return set_dates(AT_FDCWD, path, at ? (struct timespec[]){{at->actime}, {at->modtime}} : NULL, 0);
}
